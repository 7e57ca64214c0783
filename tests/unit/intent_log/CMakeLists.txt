godwit_add_test(intent_log
  SOURCES intent_log_test.cc
  DEPENDS godwit::intent_log godwit::simulation)
