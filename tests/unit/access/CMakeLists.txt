godwit_add_test(access
  SOURCES access_check_test.cc inheritance_test.cc intersection_test.cc posix_mapping_test.cc
          samba_formats_test.cc sacl_test.cc sid_test.cc token_test.cc
  DEPENDS godwit::access)
