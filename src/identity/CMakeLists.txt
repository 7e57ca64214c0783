godwit_add_library(identity
  SOURCES
    account_map.cc
    accounts.cc
    administration.cc
    bootstrap.cc
    groups.cc
    id_map.cc
    identity_service.cc
    import.cc
    logon_throttle.cc
    names.cc
    password_checker.cc
    records.cc
    registry.cc
    share_authorizer.cc
    shares.cc
    users.cc
  DEPENDS godwit::access godwit::identity_proto godwit::persistent absl::strings OpenSSL::Crypto
          PkgConfig::utf8proc PkgConfig::xxhash)
