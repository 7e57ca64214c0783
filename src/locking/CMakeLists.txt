godwit_add_library(locking
  SOURCES delegation_set.cc lock_table.cc open_table.cc range_index.cc range_set.cc range_table.cc
  DEPENDS godwit::base absl::btree)
