godwit_add_test(notification
  SOURCES notifier_test.cc
  DEPENDS godwit::notification godwit::simulation)
