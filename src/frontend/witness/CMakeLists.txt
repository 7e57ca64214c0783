godwit_add_library(witness
  SOURCES association.cc endpoint_mapper.cc ntlm_signer.cc server.cc witness_service.cc
  DEPENDS godwit::smb_frontend)
# NTLM prescribes RC4, whose EVP interface would need the whole legacy provider.
set_source_files_properties(ntlm_signer.cc
  PROPERTIES COMPILE_DEFINITIONS OPENSSL_SUPPRESS_DEPRECATED)
