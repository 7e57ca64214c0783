godwit_add_library(cluster_log
  SOURCES cluster_log.cc cluster_version.cc directory.cc encoding.cc entry_reader.cc
          rollback_files.cc snapshot_directory.cc staged_file.cc
  DEPENDS godwit::effects godwit::log_proto absl::function_ref PkgConfig::xxhash)
