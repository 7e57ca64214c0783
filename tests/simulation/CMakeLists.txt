godwit_add_library(simulation
  SOURCES event_loop.cc event_queue.cc fiber.cc fiber_storage.cc network.cc process.cc
    simulated_file_data.cc simulated_file_system.cc simulation.cc volume.cc
  DEPENDS godwit::effects absl::function_ref Boost::context)
target_include_directories(godwit_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

godwit_add_test(simulation SOURCES simulation_test.cc storage_fault_test.cc DEPENDS godwit::simulation)

add_subdirectory(cluster)
if(GODWIT_BUILD_TESTS)
  add_subdirectory(budgets)
endif()
