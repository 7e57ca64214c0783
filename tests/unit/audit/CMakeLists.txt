godwit_add_test(audit SOURCES audit_log_test.cc DEPENDS godwit::audit godwit::simulation)
