godwit_add_test(membership
  SOURCES
    admission_test.cc
    degradation_detector_test.cc
    delayed_eviction_test.cc
    election_test.cc
    fencing_test.cc
    lease_test.cc
    link_fault_test.cc
    master_failure_test.cc
    mount_fencing_test.cc
    node_lease_test.cc
    proof_of_death_test.cc
    random_fault_test.cc
    suspicion_test.cc
    test_cluster.cc
    upgrade_test.cc
  DEPENDS godwit::membership godwit::simulation)
