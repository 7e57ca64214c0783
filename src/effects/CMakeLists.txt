godwit_add_library(effects
  SOURCES file_system.cc job_limit.cc scheduler.cc serving_clock.cc unsafe_mounts.cc
          volume_id.cc wait_queue.cc
  DEPENDS godwit::base spdlog::spdlog)
