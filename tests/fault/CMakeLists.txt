# The checker depends on no module of the server.
godwit_add_library(fault_history
  SOURCES history/history_file.cc history/operation.cc
  DEPENDS godwit::base)
target_include_directories(godwit_fault_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)

godwit_add_library(fault_checker
  SOURCES
    checker/answer_rules.cc
    checker/checker.cc
    checker/fault_schedule.cc
    checker/lifetimes.cc
    checker/lock_rules.cc
    checker/value_rules.cc
  DEPENDS godwit::fault_history Boost::json)

godwit_add_executable(godwit-check-history
  SOURCES checker/main.cc
  DEPENDS godwit::fault_checker CLI11::CLI11)

godwit_add_executable(godwit-record-history
  SOURCES
    recorder/main.cc
    recorder/native_session.cc
    recorder/recording_session.cc
    recorder/workload.cc
  DEPENDS godwit::client godwit::fault_history CLI11::CLI11)
