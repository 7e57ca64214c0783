# What a client needs as well.
godwit_add_library(network
  SOURCES certificates.cc connection.cc endpoint.cc event_loop.cc fork_join_pool.cc listener.cc
          openssl_aead.cc random.cc socket.cc tls_cipher.cc tls_context.cc tls_record_layer.cc
          tls_session.cc vectorized_aead.cc
  DEPENDS godwit::effects absl::btree OpenSSL::SSL Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(godwit_network PRIVATE IPSec_MB)
endif()

# A program that depends on it gets its operator new and operator delete.
godwit_add_library(allocation_cache SOURCES allocation_cache.cc DEPENDS godwit::base)

# A program that depends on it gets its malloc and free.
godwit_add_library(control_heap SOURCES control_heap.cc DEPENDS godwit::base Boost::headers)

godwit_add_library(settings SOURCES setting.cc DEPENDS godwit::network tomlplusplus::tomlplusplus)

godwit_add_library(platform
  SOURCES async_log.cc call_limiter.cc child_process.cc inline_storage.cc isolated_thread.cc
          kill_timer.cc lease_guard.cc limited_file_system.cc linux_file_system.cc linux_host.cc
          peer_mesh.cc tcp_datagram_transport.cc tcp_reliable_transport.cc thread_activity.cc
          thread_credentials.cc thread_pool_storage.cc
  DEPENDS godwit::membership godwit::network godwit::transport_proto Boost::json)

godwit_add_library(public_addresses
  SOURCES address_announcement.cc network_interface.cc public_addresses.cc
  DEPENDS godwit::addresses godwit::network PkgConfig::mnl)

godwit_add_library(sqlite_replica
  SOURCES sqlite_replica.cc
  DEPENDS godwit::persistent SQLite::SQLite3)

godwit_add_library(openssl_cryptography
  SOURCES openssl_cryptography.cc
  DEPENDS godwit::network)
