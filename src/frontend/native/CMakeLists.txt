godwit_add_library(native_frontend
  SOURCES acl_operations.cc client_connection.cc client_probe.cc field_limit.cc
          operations.cc request_decoder.cc request_traits.cc
          responses.cc server.cc
  DEPENDS godwit::client_proto godwit::network godwit::sessions)
