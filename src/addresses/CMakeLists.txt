godwit_add_library(addresses
  SOURCES address_service.cc assigner.cc connection_lists.cc holder.cc plan.cc
  DEPENDS godwit::addresses_proto godwit::membership)
