#pragma once

// The server's side of NTLMv2 (MS-NLMP). See journal/smb-authentication.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "identity/logon_service.h"

namespace godwit::frontend::smb {

bool IsNtlmMessage(std::string_view token);

// The first two messages of a logon.
struct NtlmChallenge {
  std::string GetNonce() const;

  std::string negotiate_message;
  std::string challenge_message;
};

// Returns nullopt if `negotiate_message` is malformed. `nonce` must be unpredictable. A domain
// controller accepts a response only if its challenge named the `account` that passes it on.
std::optional<NtlmChallenge> CreateNtlmChallenge(
    std::string_view negotiate_message, std::uint64_t nonce, WallTime now,
    const std::optional<identity::ComputerAccount>& account = std::nullopt);

// An AUTHENTICATE message, to which the views refer.
struct NtlmResponse {
  bool IsAnonymous() const { return user_name.empty() && nt_response.empty(); }

  std::string_view message;
  std::string user_name;
  std::string_view domain_name;  // UTF-16
  std::string_view nt_response;
  std::string_view encrypted_session_key;  // Empty without key exchange.
  std::string workstation;
  std::uint16_t system_version = 0;  // See Negotiation::GetSystemVersion.
};

std::optional<NtlmResponse> DecodeNtlmResponse(std::string_view message);

// Returns the session key if `response` is an NTLMv2 response that proves knowledge of `nt_hash`.
std::optional<std::string> VerifyNtlmResponse(const NtlmChallenge& challenge,
                                              const NtlmResponse& response,
                                              std::string_view nt_hash);

// Returns the session key if the messages are intact under `base_key`.
std::optional<std::string> DeriveNtlmSessionKey(const NtlmChallenge& challenge,
                                                const NtlmResponse& response,
                                                std::string_view base_key);

enum class NtlmSender : std::uint8_t { kClient, kServer };

// Returns the signature of the first message that `sender` signs, which is SPNEGO's mechListMIC.
std::string ComputeNtlmSignature(const NtlmResponse& response, const std::string& session_key,
                                 NtlmSender sender, std::string_view message);

}  // namespace godwit::frontend::smb
