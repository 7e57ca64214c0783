godwit_add_library(effects
  SOURCES scheduler.cc wait_queue.cc
  DEPENDS godwit::base spdlog::spdlog)
