godwit_add_test(base
  SOURCES segmented_lru_test.cc
  DEPENDS godwit::base)
