godwit_add_test(access
  SOURCES sid_test.cc token_test.cc
  DEPENDS godwit::access)
