godwit_add_library(persistent
  SOURCES administration.cc backup.cc batch.cc batch_builder.cc coordinator.cc database_service.cc
          log_reader.cc participant.cc replica_cache.cc rollback.cc store.cc submitter.cc
          validation.cc
  DEPENDS godwit::cluster_log godwit::membership godwit::persistent_proto absl::btree
          absl::function_ref PkgConfig::xxhash)
