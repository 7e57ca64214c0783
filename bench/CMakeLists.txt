# The checker's library must not depend on any of the server's lock code.
godwit_add_library(bench_checker
  SOURCES
    checker/checker.cc
    checker/data_checker.cc
    checker/hold_index.cc
    checker/lock_checker.cc
    checker/name_checker.cc
    checker/register.cc
    history/clock_offset.cc
    history/operation.cc
  DEPENDS godwit::base absl::btree absl::function_ref)
target_include_directories(godwit_bench_checker PUBLIC ${PROJECT_SOURCE_DIR})

godwit_add_library(bench
  SOURCES
    driver/workers.cc
    history/report.cc
    workloads/directory_tree.cc
    workloads/roofline.cc
    workloads/trace.cc
    workloads/trace_line.cc
  DEPENDS godwit::bench_checker absl::strings Boost::json OpenSSL::SSL PkgConfig::utf8proc)

godwit_add_executable(godwit-bench
  SOURCES
    command_line.cc
    driver/client.cc
    driver/cluster_control.cc
    driver/connect.cc
    driver/data_set_builder.cc
    driver/host_group.cc
    driver/run_workload.cc
    main.cc
    sessions/native_session.cc
    workloads/data_transfer.cc
    workloads/failure.cc
    workloads/failure_results.cc
    workloads/first_listing.cc
    workloads/hold.cc
    workloads/locking.cc
    workloads/logon_storm.cc
    workloads/noisy_neighbor.cc
    workloads/office_peak.cc
    workloads/overload.cc
    workloads/persistent.cc
    workloads/record_updates.cc
    workloads/replay.cc
    workloads/rolling_restart.cc
    workloads/save_storm.cc
    workloads/shared_database.cc
  DEPENDS godwit::allocator godwit::client godwit::smb_desktop)

godwit_add_library(smb_desktop
  SOURCES driver/acl_writer.cc sessions/smb_connector.cc sessions/smb_session.cc
  DEPENDS godwit::access godwit::bench godwit::smb_channel)

godwit_add_library(smb_channel
  SOURCES smb/ntlm_client.cc smb/smb_channel.cc smb/smb_compound.cc
  DEPENDS godwit::openssl_cryptography godwit::smb_frontend)
target_include_directories(godwit_smb_channel PUBLIC ${PROJECT_SOURCE_DIR})

# scripts/compare-samba builds it; the default target does not.
godwit_add_executable(godwit-smb-load
  SOURCES smb/load_client.cc smb/load_main.cc
  DEPENDS godwit::allocator godwit::bench godwit::smb_channel CLI11::CLI11)
set_target_properties(godwit-smb-load PROPERTIES EXCLUDE_FROM_ALL ON)
add_dependencies(unit_tests godwit-smb-load)

# scripts/time-operations builds it; the default target does not.
godwit_add_executable(godwit-time-operations
  SOURCES interfaces/time_operations.cc DEPENDS godwit::client)
set_target_properties(godwit-time-operations PROPERTIES EXCLUDE_FROM_ALL ON)
add_dependencies(unit_tests godwit-time-operations)

godwit_add_executable(godwit-time-access-check
  SOURCES interfaces/time_access_check.cc DEPENDS godwit::access)
set_target_properties(godwit-time-access-check PROPERTIES EXCLUDE_FROM_ALL ON)
add_dependencies(unit_tests godwit-time-access-check)
