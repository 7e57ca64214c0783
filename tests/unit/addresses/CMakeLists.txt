godwit_add_test(addresses
  SOURCES address_service_test.cc plan_test.cc
  DEPENDS godwit::addresses godwit::simulation)
