#include "frontend/smb/authentication/ntlm.h"

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include <absl/strings/ascii.h>
#include <boost/locale/encoding_utf.hpp>
#include <utf8proc.h>

#include "base/file_time.h"
#include "base/ids.h"
#include "frontend/smb/authentication/hashes.h"
#include "frontend/smb/wire/encoding.h"
#include "identity/constant_time.h"
#include "identity/names.h"

namespace godwit::frontend::smb {
namespace {

using identity::AreEqualInConstantTime;

constexpr std::array<char, 8> kMessagePrefix = {"NTLMSSP"};
constexpr std::size_t kDigestSize = 16;
// Of an NTLMv2_CLIENT_CHALLENGE, before its attributes.
constexpr std::size_t kClientChallengeHeaderSize = 28;
constexpr std::size_t kMicOffset = 72;
constexpr std::uint8_t kRevision = 15;

constexpr std::uint32_t kUnicode = 0x1;
constexpr std::uint32_t kRequestTarget = 0x4;
constexpr std::uint32_t kSign = 0x10;
constexpr std::uint32_t kSeal = 0x20;
constexpr std::uint32_t kNtlm = 0x200;
constexpr std::uint32_t kAlwaysSign = 0x8000;
constexpr std::uint32_t kTargetIsServer = 0x20000;
constexpr std::uint32_t kExtendedSessionSecurity = 0x80000;
constexpr std::uint32_t kTargetInfo = 0x800000;
constexpr std::uint32_t kVersion = 0x2000000;
constexpr std::uint32_t kKeySize128 = 0x20000000;
constexpr std::uint32_t kKeyExchange = 0x40000000;
constexpr std::uint32_t kServerFlags =
    kUnicode | kRequestTarget | kNtlm | kTargetIsServer | kTargetInfo;
constexpr std::uint32_t kOptionalFlags =
    kSign | kSeal | kAlwaysSign | kExtendedSessionSecurity | kVersion | kKeySize128 | kKeyExchange;

enum class AttributeId : std::uint16_t {
  kEnd,
  kComputerName,
  kDomainName,
  kDnsComputerName,
  kDnsDomainName,
  kFlags = 6,
  kTimestamp,
};

struct AttributeHeader {
  Le16 id;
  Le16 size;
};

struct Field {
  std::optional<std::string_view> ReadFrom(std::string_view message) const {
    return ReadBytes(message, offset, size);
  }

  Le16 size;
  Le16 capacity;
  Le32 offset;
};

struct NegotiateMessage {
  std::array<char, 8> prefix;
  Le32 type = 1;
  Le32 flags;
};

struct ChallengeMessage {
  std::array<char, 8> prefix = kMessagePrefix;
  Le32 type = 2;
  Field target_name;
  Le32 flags;
  Le64 nonce;
  Le64 reserved;
  Field target_info;
  std::array<char, 7> product_version;
  std::uint8_t revision = 15;
};

struct AuthenticateMessage {
  std::array<char, 8> prefix;
  Le32 type = 3;
  Field lm_response;
  Field nt_response;
  Field domain_name;
  Field user_name;
  Field workstation;
  Field encrypted_session_key;
  Le32 flags;
};

template <typename Message>
std::optional<Message> ReadMessage(std::string_view bytes) {
  const auto message = ReadStructure<Message>(bytes);
  return IsNtlmMessage(bytes) && message && message->type == Message{}.type ? message
                                                                            : std::nullopt;
}

Field AppendField(std::string& message, std::string_view value) {
  const Field field{ToLe16(value.size()), ToLe16(value.size()), ToLe32(message.size())};
  message.append(value);
  return field;
}

std::string EncodeTargetInfo(const identity::ComputerAccount& account, WallTime now) {
  using enum AttributeId;
  std::string attributes;
  const auto append_attribute = [&](AttributeId id, std::string_view value) {
    AppendStructure(attributes, AttributeHeader{ToInteger(id), ToLe16(value.size())});
    attributes.append(value);
  };
  for (const AttributeId id : {kDomainName, kComputerName, kDnsDomainName, kDnsComputerName}) {
    const bool is_domain = id == kDomainName || id == kDnsDomainName;
    append_attribute(id, EncodeUtf16(is_domain ? account.domain_name : account.name));
  }
  // A timestamp makes the client protect all three messages with a MIC.
  append_attribute(kTimestamp, GetBytes(Le64(ToWindowsTime(now))));
  append_attribute(kEnd, "");
  return attributes;
}

// That of NTLMv1 has 24 bytes.
bool IsNtlmV2Response(const NtlmResponse& response) {
  return response.nt_response.size() >= kDigestSize + kClientChallengeHeaderSize;
}

// Returns true if an attribute of an NTLMv2 response extends beyond its end.
bool HasTruncatedAttribute(std::string_view nt_response) {
  std::size_t offset = kDigestSize + kClientChallengeHeaderSize;
  while (const auto attribute = ReadStructure<AttributeHeader>(nt_response, offset)) {
    if (attribute->id == ToInteger(AttributeId::kEnd)) break;
    offset += sizeof(AttributeHeader) + attribute->size;
    if (offset > nt_response.size()) return true;
  }
  return false;
}

bool HasMic(std::string_view client_challenge) {
  constexpr std::uint32_t kMicFlag = 0x2;
  std::size_t offset = kClientChallengeHeaderSize;
  while (const auto attribute = ReadStructure<AttributeHeader>(client_challenge, offset)) {
    offset += sizeof(AttributeHeader);
    if (attribute->id == ToInteger(AttributeId::kEnd)) break;
    if (attribute->id == ToInteger(AttributeId::kFlags)) {
      return (ReadStructure<Le32>(client_challenge, offset).value_or(0) & kMicFlag) != 0;
    }
    offset += attribute->size;
  }
  return false;
}

bool VerifyMic(const NtlmChallenge& challenge, std::string_view message,
               std::string_view session_key) {
  const auto mic = ReadBytes(message, kMicOffset, kDigestSize);
  if (!mic) return false;
  const std::string transcript =
      challenge.negotiate_message + challenge.challenge_message +
      std::string(message).replace(kMicOffset, kDigestSize, kDigestSize, '\0');
  return AreEqualInConstantTime(*mic, ComputeHmacMd5(session_key, transcript));
}

// The client hashes the user name in upper case, by its own table. All tables agree on these
// letters.
bool HasUniversalUpperCase(char32_t letter) {
  return letter < 0x80 || (letter >= U'à' && letter <= U'ž' && letter != U'ı') ||
         (letter >= U'α' && letter <= U'ω' && letter != U'ς') || (letter >= U'а' && letter <= U'я');
}

// Returns the spellings that a client may have hashed: each other letter is converted or not. From
// the eighth distinct one on, they are treated alike, which bounds the work.
std::vector<std::string> ListUpperCaseSpellings(const std::string& name) {
  using boost::locale::conv::utf_to_utf;
  constexpr std::size_t kMaxChoiceCount = 8;
  const auto to_upper = [](char32_t letter) {
    return static_cast<char32_t>(utf8proc_toupper(letter));
  };
  const std::u32string letters = utf_to_utf<char32_t>(name);
  std::u32string choices;
  for (const char32_t letter : letters) {
    const bool is_choice = to_upper(letter) != letter && !HasUniversalUpperCase(letter);
    if (is_choice && choices.find(letter) == std::u32string::npos) choices += letter;
  }
  std::vector<std::string> spellings(std::size_t{1} << std::min(choices.size(), kMaxChoiceCount));
  for (std::size_t unconverted = 0; unconverted < spellings.size(); ++unconverted) {
    std::u32string spelling = letters;
    for (char32_t& letter : spelling) {
      const std::size_t index = choices.find(letter);
      const bool is_kept = index != std::u32string::npos &&
                           (unconverted >> std::min(index, kMaxChoiceCount - 1) & 1) != 0;
      if (!is_kept) letter = to_upper(letter);
    }
    spellings[unconverted] = utf_to_utf<char>(spelling);
  }
  return spellings;
}

}  // namespace

std::string NtlmChallenge::GetNonce() const {
  return challenge_message.substr(offsetof(ChallengeMessage, nonce), sizeof(Le64));
}

bool IsNtlmMessage(std::string_view token) { return token.starts_with(GetBytes(kMessagePrefix)); }

std::optional<NtlmChallenge> CreateNtlmChallenge(
    std::string_view negotiate_message, std::uint64_t nonce, WallTime now,
    const std::optional<identity::ComputerAccount>& account) {
  const auto request = ReadMessage<NegotiateMessage>(negotiate_message);
  if (!request) return std::nullopt;
  const std::string name(identity::kLocalDomain);
  const std::string target_info =
      EncodeTargetInfo(account.value_or(identity::ComputerAccount{name, name}), now);
  std::string message(sizeof(ChallengeMessage), '\0');
  const ChallengeMessage fields{.target_name = AppendField(message, EncodeUtf16(name)),
                                .flags = kServerFlags | (request->flags & kOptionalFlags),
                                .nonce = nonce,
                                .target_info = AppendField(message, target_info)};
  StoreStructure(message, 0, fields);
  return NtlmChallenge{std::string(negotiate_message), std::move(message)};
}

std::optional<NtlmResponse> DecodeNtlmResponse(std::string_view message) {
  const auto fields = ReadMessage<AuthenticateMessage>(message);
  if (!fields) return std::nullopt;
  const auto encoded_user_name = fields->user_name.ReadFrom(message);
  const auto domain_name = fields->domain_name.ReadFrom(message);
  const auto nt_response = fields->nt_response.ReadFrom(message);
  const auto key = (fields->flags & kKeyExchange) != 0
                       ? fields->encrypted_session_key.ReadFrom(message)
                       : std::string_view();
  if (!encoded_user_name || !domain_name || !nt_response || !key) return std::nullopt;
  if (HasTruncatedAttribute(*nt_response)) return std::nullopt;
  auto user_name = DecodeUtf16(*encoded_user_name);
  if (!user_name || (!key->empty() && key->size() != kDigestSize)) return std::nullopt;
  // A client without a version echoes the flag, and starts its payload there.
  const auto version = ReadStructure<std::array<std::uint8_t, 8>>(message, sizeof(*fields));
  const bool has_version = (fields->flags & kVersion) != 0 && version &&
                           version->back() == kRevision && fields->lm_response.offset >= kMicOffset;
  return NtlmResponse{
      message,
      std::move(*user_name),
      *domain_name,
      *nt_response,
      *key,
      DecodeUtf16(fields->workstation.ReadFrom(message).value_or("")).value_or(""),
      static_cast<std::uint16_t>(has_version ? (*version)[0] << 8 | (*version)[1] : 0)};
}

std::optional<std::string> VerifyNtlmResponse(const NtlmChallenge& challenge,
                                              const NtlmResponse& response,
                                              std::string_view nt_hash) {
  if (!IsNtlmV2Response(response)) return std::nullopt;
  const std::string_view proof = response.nt_response.substr(0, kDigestSize);
  const std::string challenges =
      challenge.GetNonce().append(response.nt_response.substr(kDigestSize));
  std::string response_key;
  // Some clients hash the domain in upper case, or omit it (MS-NLMP 3.2.5.1.2).
  const std::set<std::string> domains = {
      std::string(response.domain_name),
      EncodeUtf16(absl::AsciiStrToUpper(DecodeUtf16(response.domain_name).value_or(""))), ""};
  const auto is_proven = [&](const std::string& user_name) {
    return std::ranges::any_of(domains, [&](const std::string& domain) {
      response_key = ComputeHmacMd5(nt_hash, EncodeUtf16(user_name).append(domain));
      return AreEqualInConstantTime(proof, ComputeHmacMd5(response_key, challenges));
    });
  };
  if (std::ranges::none_of(ListUpperCaseSpellings(response.user_name), is_proven))
    return std::nullopt;
  return DeriveNtlmSessionKey(challenge, response, ComputeHmacMd5(response_key, proof));
}

std::optional<std::string> DeriveNtlmSessionKey(const NtlmChallenge& challenge,
                                                const NtlmResponse& response,
                                                std::string_view base_key) {
  if (!IsNtlmV2Response(response) && !response.IsAnonymous()) return std::nullopt;
  std::string session_key(base_key);
  if (!response.encrypted_session_key.empty()) {
    session_key = ApplyRc4(session_key, response.encrypted_session_key);
  }
  if (!response.IsAnonymous() && HasMic(response.nt_response.substr(kDigestSize)) &&
      !VerifyMic(challenge, response.message, session_key)) {
    return std::nullopt;
  }
  return session_key;
}

std::string ComputeNtlmSignature(const NtlmResponse& response, const std::string& session_key,
                                 NtlmSender sender, std::string_view message) {
  const auto derive_key = [&](std::string_view purpose) {
    const char* direction = sender == NtlmSender::kClient ? "client-to-server" : "server-to-client";
    return ComputeMd5(
        session_key +
        AddTerminator(fmt::format("session key to {} {} key magic constant", direction, purpose)));
  };
  const std::string version(GetBytes(Le32(1)));
  const std::string sequence_number(GetBytes(Le32(0)));
  std::string checksum =
      ComputeHmacMd5(derive_key("signing"), sequence_number + std::string(message)).substr(0, 8);
  if (!response.encrypted_session_key.empty()) checksum = ApplyRc4(derive_key("sealing"), checksum);
  return version + checksum + sequence_number;
}

}  // namespace godwit::frontend::smb
