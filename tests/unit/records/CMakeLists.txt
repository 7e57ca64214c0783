godwit_add_test(records
  SOURCES location_test.cc migration_policy_test.cc
  DEPENDS godwit::records godwit::simulation)
