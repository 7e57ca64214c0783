godwit_add_test(client SOURCES session_test.cc DEPENDS godwit::client godwit::native_frontend)
