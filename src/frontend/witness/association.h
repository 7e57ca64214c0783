#pragma once

#include <optional>
#include <string>

#include "base/wire_structure.h"
#include "frontend/rpc/pipe.h"
#include "frontend/smb/authentication/authenticator.h"
#include "frontend/witness/ntlm_signer.h"
#include "sessions/session_manager.h"

namespace godwit::frontend::witness {

// DCE/RPC on one TCP connection. It authenticates the client with NTLM, inside or without SPNEGO,
// and protects the PDUs of an rpc::Pipe (MS-RPCE 3.3.1.5.2). It does no I/O.
class Association {
 public:
  Association(sessions::SessionManager& sessions, const std::string& client_address)
      : sessions_(sessions),
        client_address_(client_address),
        authenticator_(sessions.GetPolicy().GetLogonService(), client_address) {}

  // Returns the size of the first PDU, once `input` has its header.
  static std::optional<std::size_t> GetPduSize(std::string_view input);

  // Returns false if the connection must end. Calls must not overlap.
  Task<bool> HandlePdu(std::string pdu);
  // See rpc::Pipe.
  std::optional<rpc::Pipe::Call> TakeCall() { return pipe_.TakeCall(); }
  void CompleteCall(const rpc::CallResult& result);
  std::string TakeOutput() { return std::exchange(output_, {}); }

  // Null unless a user other than a guest has logged on. Each request is then signed.
  const identity::User* GetUser() const { return user_ ? &*user_ : nullptr; }

 private:
  struct Trailer {
    std::uint8_t type = 0;
    std::uint8_t level = 0;
    std::uint8_t padding_size = 0;
    std::uint8_t reserved = 0;
    Le32 context_id;
  };

  // These return the token for the client, or nullopt after a failure.
  Task<std::optional<std::string>> AcceptToken(std::string token);
  Task<std::optional<std::string>> AcceptNtlmToken(std::string token);
  bool VerifyRequest(std::string& pdu, std::size_t trailer_offset);
  // Passes on the output of the pipe. `token` is for the answer to a bind.
  void QueueOutput(std::string_view token, std::uint8_t added_flags);

  sessions::SessionManager& sessions_;
  std::string client_address_;
  smb::Authenticator authenticator_;
  rpc::Pipe pipe_{rpc::Service::kEndpointMapper};
  std::optional<Trailer> trailer_;  // Of the first token.
  std::string mechanism_list_;
  std::optional<identity::User> user_;
  std::optional<NtlmSigner> client_signer_;
  std::optional<NtlmSigner> server_signer_;
  std::string output_;
};

}  // namespace godwit::frontend::witness
