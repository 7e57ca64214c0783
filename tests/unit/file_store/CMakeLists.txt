godwit_add_test(file_store SOURCES cache_owner_format_test.cc snapshot_jobs_test.cc
  DEPENDS godwit::file_store)
