#include "frontend/smb/authentication/negotiation.h"

#include "base/file_time.h"
#include "base/ids.h"
#include "frontend/smb/authentication/hashes.h"
#include "frontend/smb/authentication/spnego.h"
#include "frontend/smb/wire/status_codes.h"
#include "godwit/proto/smb_connection.pb.h"
#include "platform/tls/random.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kDfsCapability = 0x1;
constexpr std::uint32_t kLeasingCapability = 0x2;
constexpr std::uint32_t kDirectoryLeasingCapability = 0x20;
constexpr std::uint32_t kLargeMtuCapability = 0x4;
constexpr std::uint32_t kMultichannelCapability = 0x8;
constexpr std::uint32_t kPersistentHandlesCapability = 0x10;
constexpr std::uint32_t kEncryptionCapability = 0x40;  // Of SMB 3.0 and 3.0.2.
constexpr std::uint16_t kSaltSize = 32;
constexpr std::size_t kShortKeySize = 16;

enum class ContextType : std::uint16_t { kPreauthIntegrity = 1, kEncryption = 2, kSigning = 8 };
enum class HashAlgorithm : std::uint16_t { kSha512 = 1 };

struct NegotiateContextHeader {
  Le16 type;
  Le16 size;
  Le32 reserved;
};

// The data of an encryption or signing context in a response.
struct Selection {
  Le16 count = 1;
  Le16 algorithm;
};

struct PreauthSelection {
  Le16 count = 1;
  Le16 salt_size = kSaltSize;
  Le16 algorithm = ToInteger(HashAlgorithm::kSha512);
  std::array<char, kSaltSize> salt;
};

struct ValidationInfo {
  Le32 capabilities;
  Guid guid;
  Le16 security_mode;
  Le16 dialect_count_or_dialect;  // In the request and in the response.
};

// Returns the first of `preferences` that is in `offers`, an array of Le16.
template <typename Enum>
std::optional<Enum> SelectValue(std::string_view offers, std::initializer_list<Enum> preferences) {
  for (const Enum preference : preferences) {
    for (std::size_t offset = 0; const auto offer = ReadStructure<Le16>(offers, offset);
         offset += sizeof(Le16)) {
      if (*offer == ToInteger(preference)) return preference;
    }
  }
  return std::nullopt;
}

std::optional<Dialect> SelectDialect(std::string_view offers) {
  using enum Dialect;
  return SelectValue(offers, {kSmb311, kSmb302, kSmb300, kSmb210, kSmb202});
}

// Returns nothing if the array exceeds `bytes`.
std::string_view ReadOffers(std::string_view bytes, std::size_t offset, std::size_t count) {
  return ReadBytes(bytes, offset, count * sizeof(Le16)).value_or("");
}

// A client shares connections among the addresses of one GUID, so each process has its own.
const Guid& GetServerGuid() {
  static const Guid guid = ReadStructure<Guid>(platform::GenerateRandomBytes(sizeof(Guid))).value();
  return guid;
}

// A client binds only connections with one GUID, which must therefore follow a moving address.
Guid GetAddressGuid(std::string_view address) {
  return ReadStructure<Guid>(ComputeSha512(address)).value();
}

}  // namespace

struct Negotiation::ContextList {
  void AppendContext(ContextType type, const WireStructure auto& data) {
    PadTo8(bytes);
    AppendStructure(bytes, NegotiateContextHeader{ToInteger(type), sizeof(data)});
    AppendStructure(bytes, data);
    ++count;
  }

  std::string bytes;
  std::uint16_t count = 0;
};

// SMB 3.1.1 has its own labels, and the hash as the context.
struct Negotiation::KeyLabels {
  std::string_view label_311;
  std::string_view label_300;
  std::string_view context_300;
};

void PreauthHash::AddMessage(std::string_view message) {
  value_ = ComputeSha512(value_.append(message));
}

Negotiation::Negotiation(const Options& options, bool offers_kerberos,
                         std::string_view local_address)
    : offers_kerberos_(offers_kerberos),
      security_mode_(kSigningEnabled | (options.requires_signing ? kSigningRequired : 0)),
      has_leases_(options.has_leases),
      offers_multichannel_(options.has_multichannel),
      server_guid_(offers_multichannel_ ? GetAddressGuid(local_address) : GetServerGuid()) {}

Negotiation::Negotiation(const proto::smb::Negotiation& state)
    : offers_kerberos_(state.offers_kerberos()),
      security_mode_(static_cast<std::uint16_t>(state.security_mode())),
      has_leases_(state.has_leases()),
      offers_multichannel_(state.offers_multichannel()),
      server_guid_(ReadStructure<Guid>(state.server_guid()).value()),
      is_linux_client_(state.is_linux_client()),
      system_version_(static_cast<std::uint16_t>(state.system_version())),
      dialect_(static_cast<Dialect>(state.dialect())),
      signing_algorithm_(static_cast<SigningAlgorithm>(state.signing_algorithm())),
      cipher_algorithm_(static_cast<CipherAlgorithm>(state.cipher_algorithm())),
      request_(ReadStructure<NegotiateRequest>(state.request())),
      preauth_hash_(state.preauth_hash()) {}

void Negotiation::ExportState(proto::smb::Negotiation& state) const {
  state.set_offers_kerberos(offers_kerberos_);
  state.set_security_mode(security_mode_);
  state.set_has_leases(has_leases_);
  state.set_offers_multichannel(offers_multichannel_);
  state.set_server_guid(std::string(GetBytes(server_guid_)));
  state.set_is_linux_client(is_linux_client_);
  state.set_system_version(system_version_);
  state.set_dialect(ToInteger(dialect_));
  state.set_signing_algorithm(ToInteger(signing_algorithm_));
  state.set_cipher_algorithm(ToInteger(cipher_algorithm_));
  if (request_) state.set_request(std::string(GetBytes(*request_)));
  state.set_preauth_hash(preauth_hash_.GetValue());
}

bool Negotiation::HasMultichannel() const {
  return offers_multichannel_ && dialect_ >= Dialect::kSmb300 && request_ &&
         (request_->capabilities & kMultichannelCapability) != 0;
}

Result<std::string> Negotiation::AcceptMultiProtocolRequest(std::string_view message,
                                                            WallTime now) {
  if (dialect_ != Dialect::kNone || !message.starts_with("\xFFSMB\x72")) {
    return Fail(Status::kInvalidParameter);
  }
  const auto is_offered = [message](std::string_view name) {
    return message.find(AddTerminator(name)) != std::string_view::npos;
  };
  if (is_offered("\x02SMB 2.???")) {
    dialect_ = Dialect::kWildcard;
  } else if (is_offered("\x02SMB 2.002")) {
    dialect_ = Dialect::kSmb202;
  } else {
    return Fail(Status::kNotSupported);
  }
  return EncodeResponse({}, now);
}

Result<std::string> Negotiation::AcceptRequest(const NegotiateRequest& request,
                                               std::string_view message, WallTime now) {
  const auto offers = ReadOffers(message, kPayloadOffset<NegotiateRequest>, request.dialect_count);
  if (offers.empty()) return Fail(Status::kInvalidParameter);
  const auto dialect = SelectDialect(offers);
  if (!dialect) return Fail(Status::kNotSupported);
  signing_algorithm_ =
      dialect < Dialect::kSmb300 ? SigningAlgorithm::kHmacSha256 : SigningAlgorithm::kAesCmac;
  const bool offers_ccm = (dialect == Dialect::kSmb300 || dialect == Dialect::kSmb302) &&
                          (request.capabilities & kEncryptionCapability) != 0;
  cipher_algorithm_ = offers_ccm ? CipherAlgorithm::kAes128Ccm : CipherAlgorithm::kNone;
  const auto contexts =
      dialect == Dialect::kSmb311 ? AcceptContexts(request, message) : ContextList();
  if (!contexts) return Fail(contexts.error());
  dialect_ = *dialect;
  request_ = request;
  is_linux_client_ = ReadStructure<Header>(message).value_or(Header{}).IsFromLinux();
  return EncodeResponse(*contexts, now);
}

Result<Negotiation::ContextList> Negotiation::AcceptContexts(const NegotiateRequest& request,
                                                             std::string_view message) {
  std::string_view hashes;
  std::string_view ciphers;
  std::string_view signing_algorithms;
  std::size_t offset = request.context_offset;
  for (int index = 0; index < request.context_count; ++index) {
    const auto header = ReadStructure<NegotiateContextHeader>(message, offset);
    const auto data =
        header ? ReadBytes(message, offset + sizeof(*header), header->size) : std::nullopt;
    if (!data) return Fail(Status::kInvalidParameter);
    offset = AlignTo8(offset + sizeof(*header) + data->size());

    // Each known context begins with the count of its algorithms.
    const std::size_t count = ReadStructure<Le16>(*data).value_or(0);
    switch (ContextType{header->type.value()}) {
      case ContextType::kPreauthIntegrity:
        hashes = ReadOffers(*data, offsetof(PreauthSelection, algorithm), count);
        break;
      case ContextType::kEncryption:
        ciphers = ReadOffers(*data, offsetof(Selection, algorithm), count);
        break;
      case ContextType::kSigning:
        signing_algorithms = ReadOffers(*data, offsetof(Selection, algorithm), count);
        break;
    }
  }
  if (hashes.empty()) return Fail(Status::kInvalidParameter);
  if (!SelectValue(hashes, {HashAlgorithm::kSha512})) return Fail(kNoPreauthHashOverlap);

  ContextList contexts;
  PreauthSelection preauth{};
  platform::GenerateRandomBytes(kSaltSize).copy(preauth.salt.data(), kSaltSize);
  contexts.AppendContext(ContextType::kPreauthIntegrity, preauth);
  if (!ciphers.empty()) {
    using enum CipherAlgorithm;
    cipher_algorithm_ =
        SelectValue(ciphers, {kAes128Gcm, kAes256Gcm, kAes128Ccm, kAes256Ccm}).value_or(kNone);
    contexts.AppendContext(ContextType::kEncryption,
                           Selection{.algorithm = ToInteger(cipher_algorithm_)});
  }
  if (!signing_algorithms.empty()) {
    // CMAC is slower, because it encrypts one block at a time.
    using enum SigningAlgorithm;
    signing_algorithm_ =
        SelectValue(signing_algorithms, {kHmacSha256, kAesCmac}).value_or(kAesCmac);
    contexts.AppendContext(ContextType::kSigning,
                           Selection{.algorithm = ToInteger(signing_algorithm_)});
  }
  return contexts;
}

std::string Negotiation::EncodeResponse(const ContextList& contexts, WallTime now) const {
  const std::string token = EncodeSpnegoOffer(offers_kerberos_);
  constexpr std::uint16_t kTokenOffset = kPayloadOffset<NegotiateResponse>;
  const NegotiateResponse response{
      .security_mode = security_mode_,
      .dialect = ToInteger(dialect_),
      .context_count = contexts.count,
      .server_guid = server_guid_,
      .capabilities = GetCapabilities(),
      .max_transact_size = GetMaxPayloadSize(),
      .max_read_size = GetMaxPayloadSize(),
      .max_write_size = GetMaxPayloadSize(),
      .system_time = ToWindowsTime(now),
      .token = {kTokenOffset, ToLe16(token.size())},
      .context_offset = ToLe32(contexts.count == 0 ? 0 : AlignTo8(kTokenOffset + token.size()))};
  std::string body = std::string(GetBytes(response)) + token;
  if (contexts.count > 0) PadTo8(body);
  return body + contexts.bytes;
}

std::optional<std::string> Negotiation::ValidateRequest(std::string_view input) const {
  const auto info = ReadStructure<ValidationInfo>(input);
  if (!info || dialect_ == Dialect::kSmb311 ||
      SelectDialect(ReadOffers(input, sizeof(*info), info->dialect_count_or_dialect)) != dialect_) {
    return std::nullopt;
  }
  if (request_ &&
      (info->capabilities != request_->capabilities || info->guid != request_->client_guid ||
       info->security_mode != request_->security_mode)) {
    return std::nullopt;
  }
  return std::string(GetBytes(
      ValidationInfo{GetCapabilities(), server_guid_, security_mode_, ToInteger(dialect_)}));
}

SessionKeys Negotiation::DeriveSessionKeys(std::uint64_t session_id, const KeyMaterial& material,
                                           const std::optional<KeyMaterial>& signing_material,
                                           NonceRange nonces) const {
  SessionKeys keys{DeriveSigner(signing_material ? *signing_material : material)};
  if (!CanEncrypt() || !material.can_encrypt) return keys;
  const std::size_t size =
      cipher_algorithm_ >= CipherAlgorithm::kAes256Ccm ? 2 * kShortKeySize : kShortKeySize;
  keys.cipher.emplace(
      session_id, DeriveLabeledKey(material, {"SMBS2CCipherKey", "SMB2AESCCM", "ServerOut"}, size),
      DeriveLabeledKey(material, {"SMBC2SCipherKey", "SMB2AESCCM", "ServerIn "}, size),
      cipher_algorithm_, nonces);
  return keys;
}

MessageSigner Negotiation::DeriveSigner(const KeyMaterial& material) const {
  return {signing_algorithm_,
          DeriveLabeledKey(material, {"SMBSigningKey", "SMB2AESCMAC", "SmbSign"}, kShortKeySize)};
}

std::string Negotiation::DeriveLabeledKey(const KeyMaterial& material, const KeyLabels& labels,
                                          std::size_t size) const {
  // Kerberos can give a longer key, all of which only a cipher of 256 bits uses.
  std::string key =
      size > kShortKeySize ? material.session_key : material.session_key.substr(0, kShortKeySize);
  if (dialect_ < Dialect::kSmb300) return key;
  return dialect_ == Dialect::kSmb311 ? DeriveKey(key, AddTerminator(labels.label_311),
                                                  material.preauth_hash.GetValue(), size)
                                      : DeriveKey(key, AddTerminator(labels.label_300),
                                                  AddTerminator(labels.context_300), size);
}

std::uint32_t Negotiation::GetCapabilities() const {
  if (dialect_ == Dialect::kSmb202) return kDfsCapability;
  return kDfsCapability | kLargeMtuCapability | (has_leases_ ? kLeasingCapability : 0) |
         (has_leases_ && dialect_ >= Dialect::kSmb300 ? kDirectoryLeasingCapability : 0) |
         (dialect_ >= Dialect::kSmb300 ? kPersistentHandlesCapability : 0) |
         (HasMultichannel() ? kMultichannelCapability : 0) |
         (CanEncrypt() && dialect_ != Dialect::kSmb311 ? kEncryptionCapability : 0);
}

}  // namespace godwit::frontend::smb
