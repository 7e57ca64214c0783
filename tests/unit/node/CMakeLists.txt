godwit_add_test(node SOURCES peer_dispatcher_test.cc DEPENDS godwit::node godwit::simulation)
