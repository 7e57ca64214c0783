godwit_add_library(cluster_simulation
  SOURCES
    address_backend.cc
    cache_model.cc
    cache_workload.cc
    caching_client.cc
    client_connection.cc
    client_session.cc
    clients.cc
    clone.cc
    cluster.cc
    counter_workload.cc
    daemon.cc
    deletion_workload.cc
    document_workload.cc
    fault_generator.cc
    fault_history.cc
    listing_workload.cc
    lock_history.cc
    lock_workload.cc
    movable_sockets.cc
    name_workload.cc
    node_client.cc
    overwrite_workload.cc
    part_workload.cc
    queue_workload.cc
    run.cc
    scenario.cc
    share_faults.cc
    transaction_workload.cc
    tree_workload.cc
    watch_workload.cc
    workload.cc
  DEPENDS
    godwit::fault_checker godwit::fault_recording godwit::native_frontend godwit::node
    godwit::simulation absl::strings)

godwit_add_executable(godwit-sim
  SOURCES main.cc report.cc seed_workers.cc
  DEPENDS godwit::cluster_simulation CLI11::CLI11 absl::time)

godwit_add_test(cluster_simulation
  SOURCES crashed_handle_test.cc durable_handle_test.cc failback_test.cc handover_test.cc
    lease_confirmation_test.cc lock_history_test.cc maintenance_test.cc moved_end_test.cc run_test.cc
  DEPENDS godwit::cluster_simulation)
