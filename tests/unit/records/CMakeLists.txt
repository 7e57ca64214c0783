godwit_add_test(records
  SOURCES bucket_map_test.cc bucketed_table_test.cc claim_scope_test.cc file_lease_test.cc
    key_sweep_test.cc
  DEPENDS godwit::records godwit::simulation)
add_subdirectory(directories)
add_subdirectory(recovery)
