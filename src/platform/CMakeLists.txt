# What a client needs as well.
godwit_add_library(network
  SOURCES
    host/link_state.cc
    kerberos/gssapi.cc
    network/client_socket.cc
    network/connection.cc
    network/endpoint.cc
    network/listener.cc
    network/socket.cc
    runtime/event_loop.cc
    runtime/io_loop.cc
    runtime/io_thread_pool.cc
    tls/certificates.cc
    tls/openssl_aead.cc
    tls/random.cc
    tls/tls_cipher.cc
    tls/tls_context.cc
    tls/tls_record_layer.cc
    tls/tls_session.cc
    tls/vectorized_aead.cc
  DEPENDS godwit::effects absl::btree absl::strings OpenSSL::SSL PkgConfig::gssapi
          Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(godwit_network PRIVATE IPSec_MB)
endif()

# A program that depends on it gets mimalloc's malloc and operator new. The sanitizers need theirs.
godwit_add_library(allocator SOURCES runtime/allocator.cc DEPENDS godwit::base)
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES -fsanitize)
  target_link_libraries(godwit_allocator PUBLIC mimalloc)
  target_compile_definitions(godwit_allocator PRIVATE GODWIT_USES_MIMALLOC)
endif()

godwit_add_library(settings SOURCES host/setting.cc DEPENDS godwit::network tomlplusplus::tomlplusplus)

godwit_add_library(platform
  SOURCES
    host/child_process.cc
    host/exit_marker.cc
    host/kill_timer.cc
    host/linux_host.cc
    host/open_files.cc
    host/thread_activity.cc
    network/peer_mesh.cc
    network/split_transport.cc
    network/tcp_datagram_transport.cc
    network/tcp_reliable_transport.cc
    runtime/async_log.cc
    runtime/isolated_thread.cc
    storage/call_limiter.cc
    storage/descriptor_key_file.cc
    storage/direct_transfers.cc
    storage/gluster_syncs.cc
    storage/inline_storage.cc
    storage/lease_guard.cc
    storage/limited_file_system.cc
    storage/linux_file_system.cc
    storage/linux_project_quotas.cc
    storage/mount_table.cc
    storage/server_threads.cc
    storage/space_usage.cc
    storage/thread_credentials.cc
    storage/thread_pool_storage.cc
    storage/transfer_window.cc
    storage/unsynced_descriptors.cc
  DEPENDS godwit::membership godwit::network godwit::transport_proto Boost::json)

godwit_add_library(netlink SOURCES network/netlink.cc DEPENDS godwit::network PkgConfig::mnl)

godwit_add_library(public_addresses
  SOURCES
    network/address_announcement.cc
    network/network_interface.cc
    network/public_addresses.cc
  DEPENDS godwit::addresses godwit::netlink godwit::network PkgConfig::mnl)

godwit_add_library(tcp_repair
  SOURCES network/tcp_repair.cc
  DEPENDS godwit::netlink godwit::network godwit::tcp_socket_proto)

godwit_add_library(sqlite_replica
  SOURCES storage/sqlite_replica.cc
  DEPENDS godwit::persistent SQLite::SQLite3)

godwit_add_library(openssl_cryptography
  SOURCES tls/openssl_cryptography.cc
  DEPENDS godwit::network)
# NTLM prescribes MD4, whose EVP interface would need the whole legacy provider.
set_source_files_properties(tls/openssl_cryptography.cc
  PROPERTIES COMPILE_DEFINITIONS OPENSSL_SUPPRESS_DEPRECATED)
