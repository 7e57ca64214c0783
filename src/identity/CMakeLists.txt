godwit_add_library(identity
  SOURCES administration.cc bootstrap.cc id_map.cc identity_service.cc names.cc password_checker.cc
          records.cc registry.cc shares.cc users.cc
  DEPENDS godwit::identity_proto godwit::persistent absl::strings OpenSSL::Crypto
          PkgConfig::utf8proc)
