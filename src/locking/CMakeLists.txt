godwit_add_library(locking
  SOURCES
    delegation_set.cc
    lock_table.cc
    open_table.cc
    range_request.cc
    range_set.cc
    range_table.cc
    scope.cc
    session_lock_index.cc
    waiter_queue.cc
  DEPENDS godwit::base absl::btree absl::function_ref)
