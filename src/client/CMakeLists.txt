godwit_add_library(client
  SOURCES call.cc channel.cc configuration.cc connector.cc file.cc probe_listener.cc
          request_properties.cc session.cc share.cc unsaved_writes.cc
  DEPENDS godwit::client_proto godwit::network godwit::settings)
