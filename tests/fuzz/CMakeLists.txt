# scripts/sanitize builds and runs every fuzzer that is listed here.
godwit_add_fuzzer(create_context SOURCES create_context_fuzzer.cc DEPENDS godwit::smb_frontend)
godwit_add_fuzzer(dfs SOURCES dfs_fuzzer.cc DEPENDS godwit::smb_frontend)
godwit_add_fuzzer(frame SOURCES frame_fuzzer.cc DEPENDS godwit::network)
godwit_add_fuzzer(intent_log SOURCES intent_log_fuzzer.cc DEPENDS godwit::intent_log)
godwit_add_fuzzer(log SOURCES log_fuzzer.cc DEPENDS godwit::persistent)
godwit_add_fuzzer(pac SOURCES pac_fuzzer.cc DEPENDS godwit::domain)
godwit_add_fuzzer(path SOURCES path_fuzzer.cc DEPENDS godwit::files)
godwit_add_fuzzer(permissions SOURCES permissions_fuzzer.cc DEPENDS godwit::access)
godwit_add_fuzzer(request
  SOURCES request_fuzzer.cc ../unit/files/file_cluster.cc
  DEPENDS godwit::native_frontend godwit::recovery godwit::simulation GTest::gmock)
godwit_add_fuzzer(rpc SOURCES rpc_fuzzer.cc DEPENDS godwit::rpc)
godwit_add_fuzzer(smb
  SOURCES ../unit/files/file_cluster.cc smb_fuzzer.cc
  DEPENDS godwit::recovery godwit::simulation godwit::smb_channel GTest::gmock)
godwit_add_fuzzer(smb_token SOURCES smb_token_fuzzer.cc DEPENDS godwit::smb_frontend)
godwit_add_fuzzer(stored_attribute SOURCES stored_attribute_fuzzer.cc DEPENDS godwit::files)
godwit_add_fuzzer(tls_record SOURCES tls_record_fuzzer.cc DEPENDS godwit::network)
godwit_add_fuzzer(witness
  SOURCES ../unit/files/file_cluster.cc witness_fuzzer.cc
  DEPENDS godwit::recovery godwit::simulation godwit::witness GTest::gmock)
