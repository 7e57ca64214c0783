godwit_add_test(records SOURCES location_test.cc DEPENDS godwit::records)
