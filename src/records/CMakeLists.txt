godwit_add_library(records
  SOURCES
    claim_table.cc
    claim_transfer.cc
    codec.cc
    link_propagator.cc
    location_directory.cc
    location_map.cc
    lock_service.cc
    migration_policy.cc
    outbox.cc
    range_requests.cc
    record.cc
    record_key.cc
    record_manager.cc
    record_store.cc
    router.cc
  DEPENDS godwit::effects godwit::handover_proto godwit::locking godwit::records_proto PkgConfig::xxhash)
