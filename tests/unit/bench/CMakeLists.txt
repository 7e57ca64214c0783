godwit_add_test(bench
  SOURCES checker_test.cc clock_offset_test.cc hold_index_test.cc report_test.cc trace_test.cc
  DEPENDS godwit::bench)
