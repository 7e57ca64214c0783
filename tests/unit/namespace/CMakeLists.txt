godwit_add_test(interleaving_sweep
  SOURCES ../files/file_cluster.cc interleaving_sweep_test.cc
  DEPENDS godwit::files godwit::recovery godwit::simulation)
