godwit_add_test(network
  SOURCES aead_test.cc block_cache_test.cc
          certificates_test.cc client_socket_test.cc connection_test.cc
          endpoint_test.cc event_loop_test.cc io_thread_pool_test.cc tls_record_layer_test.cc
          tls_session_test.cc
  DEPENDS godwit::network)
# The cipher depends on the processor. QEMU cannot map the sanitizers' shadow memory.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT CMAKE_CXX_FLAGS_RELEASE MATCHES -fsanitize)
  foreach(processor qemu64 Haswell Haswell,-xsave)
    add_test(NAME TlsRecordLayerTest.RunsOnProcessor/${processor}
      COMMAND qemu-x86_64 -cpu ${processor} $<TARGET_FILE:network_test>
              --gtest_filter=TlsRecordLayerTest.*)
  endforeach()
endif()

godwit_add_test(platform
  SOURCES call_limiter_test.cc file_system_test.cc inline_storage_test.cc input_backlog_test.cc
          linux_host_test.cc thread_pool_storage_test.cc thread_semaphore_test.cc
          transfer_window_test.cc transport_test.cc
  DEPENDS godwit::platform godwit::sessions godwit::simulation)

# The sanitizers have their own allocators.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES -fsanitize)
  godwit_add_test(allocator SOURCES allocator_test.cc DEPENDS godwit::allocator)
endif()

godwit_add_test(sqlite_replica
  SOURCES sqlite_replica_test.cc
  DEPENDS godwit::platform godwit::sqlite_replica)

godwit_add_test(openssl_cryptography
  SOURCES openssl_cryptography_test.cc
  DEPENDS godwit::openssl_cryptography)

godwit_add_test(tcp_repair
  SOURCES tcp_repair_test.cc
  DEPENDS godwit::tcp_repair)
