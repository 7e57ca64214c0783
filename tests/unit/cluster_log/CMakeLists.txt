godwit_add_test(cluster_log
  SOURCES cluster_log_test.cc
  DEPENDS godwit::cluster_log godwit::simulation)
