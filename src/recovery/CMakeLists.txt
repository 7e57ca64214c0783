godwit_add_library(recovery
  SOURCES exchange.cc rebuild.cc recovery.cc
  DEPENDS godwit::records godwit::recovery_proto)
