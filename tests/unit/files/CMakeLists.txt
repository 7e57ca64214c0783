godwit_add_test(files
  SOURCES
    concurrency_test.cc
    delete_test.cc
    descriptor_budget_test.cc
    directory_test.cc
    durability_test.cc
    file_cluster.cc
    io_test.cc
    listing_test.cc
    name_errors_test.cc
    names_test.cc
    open_test.cc
    permissions_test.cc
    rename_test.cc
    replacement_test.cc
    times_test.cc
  DEPENDS godwit::files godwit::recovery godwit::simulation)
