#include "frontend/witness/ntlm_signer.h"

#include <fmt/format.h>
#include <openssl/rc4.h>

#include "base/wire_structure.h"
#include "frontend/smb/authentication/hashes.h"

namespace godwit::frontend::witness {
namespace {

constexpr std::size_t kChecksumSize = 8;

std::string DeriveKey(const std::string& session_key, smb::NtlmSender sender,
                      std::string_view purpose) {
  const char* direction =
      sender == smb::NtlmSender::kClient ? "client-to-server" : "server-to-client";
  return smb::ComputeMd5(session_key +
                         smb::AddTerminator(fmt::format("session key to {} {} key magic constant",
                                                        direction, purpose)));
}

}  // namespace

NtlmSigner::NtlmSigner(const std::string& session_key, smb::NtlmSender sender,
                       bool has_key_exchange)
    : signing_key_(DeriveKey(session_key, sender, "signing")),
      sealing_key_(DeriveKey(session_key, sender, "sealing")),
      has_key_exchange_(has_key_exchange),
      cipher_(std::make_shared<RC4_KEY>()) {
  ResetCipher();
}

void NtlmSigner::ApplyCipher(std::span<char> data) {
  auto* const bytes = reinterpret_cast<unsigned char*>(data.data());
  RC4(cipher_.get(), data.size(), bytes, bytes);
}

std::string NtlmSigner::ComputeSignature(std::string_view message) {
  const std::string sequence_number(GetBytes(Le32(sequence_number_++)));
  return std::string(GetBytes(Le32(1))) +
         smb::ComputeHmacMd5(signing_key_, sequence_number + std::string(message))
             .substr(0, kChecksumSize) +
         sequence_number;
}

void NtlmSigner::EncryptSignature(std::string& signature) {
  if (has_key_exchange_) ApplyCipher(std::span(signature).subspan(sizeof(Le32), kChecksumSize));
}

void NtlmSigner::ResetCipher() {
  RC4_set_key(cipher_.get(), static_cast<int>(sealing_key_.size()),
              reinterpret_cast<const unsigned char*>(sealing_key_.data()));
}

}  // namespace godwit::frontend::witness
