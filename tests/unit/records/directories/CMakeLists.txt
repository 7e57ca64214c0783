godwit_add_test(directory_records
  SOURCES cache_test.cc lock_test.cc name_cluster.cc takeover_test.cc
  DEPENDS godwit::directory_records godwit::simulation)
