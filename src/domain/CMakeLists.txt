godwit_add_library(domain
  SOURCES account_password.cc active_directory.cc directory_connection.cc keytab.cc logon_information.cc
          ticket_acceptor.cc winbind.cc
  DEPENDS godwit::identity godwit::ndr godwit::platform PkgConfig::gssapi PkgConfig::ldap)
