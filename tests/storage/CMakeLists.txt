godwit_add_executable(godwit-slow-storage
  SOURCES
    slow/delay_queue.cc
    slow/fault_rules.cc
    slow/inode_table.cc
    slow/main.cc
    slow/passthrough.cc
    slow/request.cc
    slow/server.cc
  DEPENDS godwit::base absl::flat_hash_map Boost::json CLI11::CLI11 Threads::Threads)
target_include_directories(godwit-slow-storage PRIVATE ${PROJECT_SOURCE_DIR}/tests)
