godwit_add_library(identity
  SOURCES
    account_map.cc
    accounts.cc
    administration.cc
    bootstrap.cc
    domain_accounts.cc
    domain_membership.cc
    groups.cc
    id_map.cc
    identity_service.cc
    import.cc
    logon_registrar.cc
    logon_throttle.cc
    names.cc
    password_checker.cc
    principal_resolver.cc
    records.cc
    registry.cc
    share_authorizer.cc
    shares.cc
    user.cc
    user_authenticator.cc
    users.cc
    volume_records.cc
  DEPENDS godwit::access godwit::identity_proto godwit::persistent godwit::volumes absl::strings
          OpenSSL::Crypto PkgConfig::utf8proc PkgConfig::xxhash)
