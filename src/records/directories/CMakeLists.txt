godwit_add_library(directory_records
  SOURCES
    directory_master.cc
    directory_registrar.cc
    directory_store.cc
    entry_table.cc
    lock_client.cc
    lock_server.cc
    name_service.cc
    outbox.cc
    peer_monitor.cc
    query_server.cc
    report_relay.cc
  DEPENDS absl::flat_hash_map absl::inlined_vector absl::node_hash_set godwit::effects
          godwit::membership godwit::namespace_proto godwit::recovery)
