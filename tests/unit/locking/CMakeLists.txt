godwit_add_test(locking
  SOURCES open_table_test.cc range_model_test.cc range_table_test.cc
  DEPENDS godwit::locking rapidcheck)
