godwit_add_library(access
  SOURCES access_check.cc descriptor_table.cc dos_attribute.cc inheritance.cc intersection.cc
          membership_condition.cc ntacl_attribute.cc
          posix_acl.cc posix_mapping.cc principal_names.cc security_descriptor.cc sid.cc token.cc traversal.cc
  DEPENDS godwit::base absl::flat_hash_map absl::flat_hash_set absl::strings OpenSSL::Crypto)
