# What a client needs as well.
godwit_add_library(network
  SOURCES certificates.cc connection.cc endpoint.cc event_loop.cc listener.cc random.cc socket.cc
          tls_context.cc tls_session.cc
  DEPENDS godwit::effects absl::btree OpenSSL::SSL Threads::Threads)
