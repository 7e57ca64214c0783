godwit_add_library(witness
  SOURCES association.cc endpoint_mapper.cc ntlm_signer.cc server.cc witness_service.cc
  DEPENDS godwit::smb_frontend)
