godwit_add_test(audit SOURCES audit_log_test.cc change_monitor_test.cc
  DEPENDS godwit::audit godwit::simulation)
