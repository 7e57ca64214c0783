godwit_add_test(persistent
  SOURCES administration_test.cc catch_up_test.cc database_cluster.cc failure_test.cc guard_test.cc
          rollback_test.cc
          transaction_test.cc
  DEPENDS godwit::node godwit::simulation)
