godwit_add_executable(increment-counter SOURCES increment_counter.cc DEPENDS godwit::client)
