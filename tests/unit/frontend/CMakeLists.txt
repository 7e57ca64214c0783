godwit_add_test(frontend SOURCES file_ids_test.cc DEPENDS godwit::rpc)
