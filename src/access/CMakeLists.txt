godwit_add_library(access
  SOURCES sid.cc token.cc
  DEPENDS godwit::base absl::flat_hash_set absl::strings)
