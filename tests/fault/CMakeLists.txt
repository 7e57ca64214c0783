# The checker depends on no module of the server.
godwit_add_library(fault_history
  SOURCES history/history_file.cc history/operation.cc history/tree.cc
  DEPENDS godwit::base absl::strings)
target_include_directories(godwit_fault_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)

godwit_add_library(fault_checker
  SOURCES
    checker/answer_rules.cc
    checker/checker.cc
    checker/fault_schedule.cc
    checker/forced_close_rules.cc
    checker/isolation_rules.cc
    checker/lifetimes.cc
    checker/lock_rules.cc
    checker/lost_write_rules.cc
    checker/replacement_rules.cc
    checker/tree_answers.cc
    checker/tree_model.cc
    checker/tree_rules.cc
    checker/value_rules.cc
  DEPENDS godwit::fault_history Boost::json)

godwit_add_executable(godwit-check-history
  SOURCES checker/main.cc
  DEPENDS godwit::fault_checker CLI11::CLI11)

# The simulator uses this part of the recorder too.
godwit_add_library(fault_recording
  SOURCES
    recorder/native_codec.cc
    recorder/recording_session.cc
    recorder/tree_client.cc
    recorder/tree_encoding.cc
  DEPENDS godwit::client godwit::fault_history)

godwit_add_executable(godwit-record-history
  SOURCES
    recorder/main.cc
    recorder/native_session.cc
    recorder/replacing_steps.cc
    recorder/smb_codec.cc
    recorder/smb_session.cc
    recorder/unrelated_steps.cc
    recorder/workload.cc
  DEPENDS godwit::fault_recording godwit::smb_channel CLI11::CLI11)

godwit_add_test(fault_checker
  SOURCES checker/checker_test.cc checker/tree_rules_test.cc
  DEPENDS godwit::fault_checker)

# Defines godwitd with the fault injector. The objects of further sources take precedence over the
# members of the server's libraries that define the same symbols.
function(godwit_add_test_daemon name)
  godwit_add_executable(${name}
    SOURCES
      daemon/fault_injector.cc daemon/lost_writes.cc daemon/stale_caches.cc
      $<TARGET_OBJECTS:godwitd> ${ARGN}
    DEPENDS $<TARGET_PROPERTY:godwitd,LINK_LIBRARIES>)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  foreach(symbol close fsync ftruncate linkat openat pread pwrite renameat2 statx unlinkat
                 _ZNSt6chrono3_V212system_clock3nowEv)
    target_link_options(${name} PRIVATE LINKER:--wrap=${symbol})
  endforeach()
endfunction()

# Sets `variable` to copies of the further arguments, files in src, with the code of `patch`.cmake.
function(godwit_patch_sources variable patch)
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/daemon/patch_source.cmake)
  foreach(file IN LISTS ARGN)
    set(source ${PROJECT_SOURCE_DIR}/src/${file})
    set(output ${CMAKE_CURRENT_BINARY_DIR}/${patch}/${file})
    add_custom_command(
      OUTPUT ${output}
      COMMAND ${CMAKE_COMMAND} -D SOURCE=${source} -D OUTPUT=${output} -D PATCH=${patch} -P ${script}
      DEPENDS ${source} ${script} daemon/${patch}.cmake)
    list(APPEND outputs ${output})
    # The copy replaces one object of a library, so that object must contain no other file.
    set(directory ${source})
    while(NOT EXISTS ${directory}/CMakeLists.txt)
      cmake_path(GET directory PARENT_PATH directory)
    endwhile()
    set_source_files_properties(${source} DIRECTORY ${directory}
      PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
  set(${variable} ${outputs} PARENT_SCOPE)
endfunction()

godwit_patch_sources(next_release_sources next_release
    cluster_log/cluster_version.cc
    node/node.cc
    node/peer_dispatcher.cc
    persistent/batch.cc
    persistent/batch_builder.cc)
godwit_patch_sources(defective_sources defects
    files/descriptors/descriptor_cache.cc
    files/directories/directory_leases.cc
    files/io/data_cache.cc
    files/io/modification_claims.cc
    files/open/file_validator.cc
    inspection/force_close.cc
    locking/range_set.cc
    membership/fencer.cc
    namespace/intents/intent_replayer.cc
    namespace/transactions/link_remover.cc
    namespace/transactions/link_renamer.cc
    persistent/coordinator.cc
    persistent/submitter.cc
    records/leases/lease_breaker.cc
    records/master/caching_rules.cc
    records/master/takeover.cc
    records/origin/claim_table.cc
    records/origin/delegate.cc
    records/origin/hand_offs.cc
    records/recovery/report.cc
    sessions/continuity/backup_sender.cc)

add_library(godwit_defects OBJECT ${defective_sources})
godwit_configure_target(godwit_defects)
target_include_directories(godwit_defects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(godwit_defects PRIVATE godwit::node)

godwit_add_test_daemon(godwitd-instrumented)
godwit_add_test_daemon(godwitd-next-release ${next_release_sources})
godwit_add_test_daemon(godwitd-defective $<TARGET_OBJECTS:godwit_defects>)

godwit_add_executable(godwit-sim-defective
  SOURCES $<TARGET_OBJECTS:godwit-sim> $<TARGET_OBJECTS:godwit_defects>
  DEPENDS $<TARGET_PROPERTY:godwit-sim,LINK_LIBRARIES>)

add_custom_target(fault_tools)
add_dependencies(fault_tools
  godwit godwit-check-history godwit-record-history godwit-slow-storage godwitd-instrumented
  godwitd-next-release godwitd-defective godwit-sim-defective)
