godwit_add_test(domain SOURCES logon_information_test.cc DEPENDS godwit::domain)
