godwit_add_library(node
  SOURCES peer_dispatcher.cc
  DEPENDS godwit::effects godwit::peer_proto)
