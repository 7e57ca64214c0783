godwit_add_test(sessions
  SOURCES ../files/file_cluster.cc client_clock_test.cc frame_queue_test.cc node_budget_test.cc
    replay_log_test.cc request_scheduler_test.cc
    request_window_test.cc session_manager_test.cc session_test.cc
  DEPENDS godwit::recovery godwit::sessions godwit::simulation)
