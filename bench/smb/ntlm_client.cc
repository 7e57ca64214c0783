#include "bench/smb/ntlm_client.h"

#include "file_store/names.h"
#include "frontend/smb/authentication/hashes.h"
#include "frontend/smb/wire/encoding.h"
#include "platform/tls/openssl_cryptography.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

namespace smb = frontend::smb;

constexpr std::size_t kNonceSize = 8;

std::string CreateMessage(const SmbCredentials& credentials, std::uint32_t type,
                          std::size_t flags_offset) {
  constexpr std::uint32_t kNtlmAndUnicode = 0x201;
  constexpr std::uint32_t kAnonymous = 0x800;
  std::string message = "NTLMSSP";
  message.resize(64);
  smb::StoreStructure(message, 8, smb::Le32(type));
  smb::StoreStructure(message, flags_offset,
                      smb::Le32(kNtlmAndUnicode | (credentials.user.empty() ? kAnonymous : 0)));
  return message;
}

void AppendField(std::string& message, std::size_t field_offset, std::string_view value) {
  struct Field {
    smb::Le16 size;
    smb::Le16 capacity;
    smb::Le32 offset;
  };
  const smb::Le16 size = smb::ToLe16(value.size());
  smb::StoreStructure(message, field_offset, Field{size, size, smb::ToLe32(message.size())});
  message.append(value);
}

// An NTLMv2_CLIENT_CHALLENGE with a zero timestamp and no attributes.
std::string CreateClientChallenge() {
  std::string challenge = "\1\1";
  challenge.resize(32);
  return challenge.replace(16, kNonceSize, platform::GenerateRandomBytes(kNonceSize));
}

}  // namespace

std::string CreateNtlmNegotiateMessage(const SmbCredentials& credentials) {
  return CreateMessage(credentials, /*type=*/1, /*flags_offset=*/12);
}

NtlmAuthentication AnswerNtlmChallenge(const SmbCredentials& credentials,
                                       std::string_view challenge_message) {
  constexpr std::size_t kServerNonceOffset = 24;
  std::string message = CreateMessage(credentials, /*type=*/3, /*flags_offset=*/60);
  if (credentials.user.empty()) return {.message = message};

  const std::string response_key = smb::ComputeHmacMd5(
      credentials.nt_hash.value_or(platform::ComputeNtHash(credentials.password)),
      smb::EncodeUtf16(files::FoldName(credentials.user)));
  const std::string server_nonce(challenge_message.substr(kServerNonceOffset, kNonceSize));
  const std::string client_challenge = CreateClientChallenge();
  const std::string proof = smb::ComputeHmacMd5(response_key, server_nonce + client_challenge);
  AppendField(message, /*field_offset=*/20, proof + client_challenge);
  AppendField(message, /*field_offset=*/36, smb::EncodeUtf16(credentials.user));
  return {.message = message, .session_key = smb::ComputeHmacMd5(response_key, proof)};
}

}  // namespace godwit::bench
