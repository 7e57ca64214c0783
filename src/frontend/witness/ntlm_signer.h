#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "frontend/smb/authentication/ntlm.h"

struct rc4_key_st;  // NOLINT(readability-identifier-naming): OpenSSL defines the name.

namespace godwit::frontend::witness {

// Signs and seals the messages that one side of an NTLM session sends (MS-NLMP 3.4).
class NtlmSigner {
 public:
  static constexpr std::size_t kSignatureSize = 16;

  NtlmSigner(const std::string& session_key, smb::NtlmSender sender, bool has_key_exchange);

  // Encrypts or decrypts a message's data. That precedes its EncryptSignature.
  void ApplyCipher(std::span<char> data);
  // Returns the signature of the next message, which is in plain text.
  std::string ComputeSignature(std::string_view message);
  void EncryptSignature(std::string& signature);
  // Follows SPNEGO's mechListMIC (MS-SPNG 3.3.5.1).
  void ResetCipher();

 private:
  std::string signing_key_;
  std::string sealing_key_;
  bool has_key_exchange_;
  std::uint32_t sequence_number_ = 0;
  std::shared_ptr<rc4_key_st> cipher_;
};

}  // namespace godwit::frontend::witness
