godwit_add_library(intent_log
  SOURCES intent.cc intent_log.cc legacy_intents.cc log_directory.cc log_file.cc log_writer.cc
  DEPENDS godwit::cluster_log godwit::intent_log_proto godwit::membership PkgConfig::xxhash)
