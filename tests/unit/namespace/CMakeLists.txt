godwit_add_test(namespace
  SOURCES cache_test.cc name_cluster.cc takeover_test.cc
  DEPENDS godwit::namespace godwit::simulation)
