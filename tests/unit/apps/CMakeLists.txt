godwit_add_test(configuration SOURCES configuration_test.cc DEPENDS godwit::daemon_configuration)
