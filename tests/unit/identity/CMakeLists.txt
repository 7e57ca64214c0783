godwit_add_test(identity
  SOURCES ../persistent/database_cluster.cc domain_test.cc groups_test.cc identity_service_test.cc logon_storm_test.cc
  DEPENDS godwit::node godwit::simulation)
