godwit_add_test(recovery
  SOURCES delegation_test.cc hand_off_test.cc interleaving_test.cc isolation_test.cc
    lease_test.cc link_state_test.cc long_work_test.cc migration_test.cc
    orphan_guard_test.cc record_cluster.cc recovery_test.cc refusal_test.cc suspicion_test.cc
    waiter_order_test.cc withheld_grant_test.cc
  DEPENDS godwit::recovery godwit::simulation)
