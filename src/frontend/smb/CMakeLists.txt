godwit_add_library(smb_frontend
  SOURCES aes_ccm.cc authenticator.cc client_connection.cc commands.cc compound.cc connection_commands.cc
          break_commands.cc create_contexts.cc durable_contexts.cc leases.cc
          copy_controls.cc data_commands.cc directory_commands.cc extended_attribute_list.cc
          file_controls.cc frame_codec.cc hashes.cc message_protection.cc
          negotiation.cc notify_command.cc ntlm.cc open_commands.cc pipe_commands.cc
          query_info_command.cc response_writer.cc
          security_descriptor.cc
          server.cc session_commands.cc set_info_command.cc spnego.cc transport.cc
          tree_commands.cc
  DEPENDS godwit::network godwit::rpc godwit::sessions)
