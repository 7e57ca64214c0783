godwit_add_library(node
  SOURCES node.cc peer_dispatcher.cc
  DEPENDS godwit::files godwit::membership godwit::peer_proto godwit::recovery)
