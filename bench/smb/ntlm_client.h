#pragma once

// The client's side of NTLMv2 (MS-NLMP), without a MIC or a key exchange.

#include <optional>
#include <string>
#include <string_view>

namespace godwit::bench {

struct SmbCredentials {
  std::string user;  // Empty selects an anonymous logon.
  std::string password;
  std::optional<std::string> nt_hash;  // Replaces the hash of `password`.
};

struct NtlmAuthentication {
  std::string message;
  std::string session_key;  // Empty for an anonymous logon.
};

std::string CreateNtlmNegotiateMessage(const SmbCredentials& credentials);
NtlmAuthentication AnswerNtlmChallenge(const SmbCredentials& credentials,
                                       std::string_view challenge_message);

}  // namespace godwit::bench
