#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "frontend/smb/options.h"
#include "frontend/smb/wire/message_protection.h"

namespace godwit::proto::smb {
class Negotiation;
}  // namespace godwit::proto::smb

namespace godwit::frontend::smb {

// The running hash of the messages from which SMB 3.1.1 derives a session's keys.
class PreauthHash {
 public:
  PreauthHash() = default;
  explicit PreauthHash(std::string value) : value_(std::move(value)) {}

  void AddMessage(std::string_view message);
  const std::string& GetValue() const { return value_; }

 private:
  std::string value_ = std::string(64, '\0');
};

// What a session's keys are derived from.
struct KeyMaterial {
  std::string session_key;
  PreauthHash preauth_hash;
  bool can_encrypt = true;  // If the connection has a cipher.
};

// The dialect and algorithms of one connection (MS-SMB2 3.3.5.3 and 3.3.5.4).
class Negotiation {
 public:
  explicit Negotiation(const Options& options, bool offers_kerberos = false,
                       std::string_view local_address = {});
  // These two are for a move of the connection.
  explicit Negotiation(const proto::smb::Negotiation& state);
  void ExportState(proto::smb::Negotiation& state) const;

  bool IsComplete() const { return dialect_ != Dialect::kNone && dialect_ != Dialect::kWildcard; }
  Dialect GetDialect() const { return dialect_; }
  Guid GetClientGuid() const { return request_ ? request_->client_guid : Guid{}; }
  CipherAlgorithm GetCipherAlgorithm() const { return cipher_algorithm_; }
  bool CanEncrypt() const { return cipher_algorithm_ != CipherAlgorithm::kNone; }
  bool HasMultichannel() const;
  bool IsLinuxClient() const { return is_linux_client_; }
  // Returns 0x060C for version 6.12 of the client's system, 1 after an NTLM logon without a
  // version, as that of Linux 6.1, or 0 without an NTLM logon.
  std::uint16_t GetSystemVersion() const { return system_version_; }
  void SetSystemVersion(std::uint16_t version) { system_version_ = version; }
  // Linux reopens its files at a reconnection only on a continuously available share. Elsewhere it
  // goes on using the leases and locks of the lost connection, which no break can reach.
  bool OffersContinuousAvailability() const {
    return is_linux_client_ && dialect_ >= Dialect::kSmb300;
  }
  // Of a read, a write or a query. SMB 2.0.2 has one credit per request.
  std::uint32_t GetMaxPayloadSize() const {
    return dialect_ == Dialect::kSmb202 ? kBytesPerCredit : kMaxPayloadSize;
  }
  PreauthHash& GetPreauthHash() { return preauth_hash_; }

  // Both return the body of the response. The first takes an SMB1 message.
  Result<std::string> AcceptMultiProtocolRequest(std::string_view message, WallTime now);
  Result<std::string> AcceptRequest(const NegotiateRequest& request, std::string_view message,
                                    WallTime now);

  // Returns the output of FSCTL_VALIDATE_NEGOTIATE_INFO, or nullopt if `input` shows that the
  // request was altered in transit.
  std::optional<std::string> ValidateRequest(std::string_view input) const;

  // MS-SMB2 3.3.5.5.3. A channel that a binding has added signs with `signing_material`.
  SessionKeys DeriveSessionKeys(std::uint64_t session_id, const KeyMaterial& material,
                                const std::optional<KeyMaterial>& signing_material,
                                NonceRange nonces) const;
  MessageSigner DeriveSigner(const KeyMaterial& material) const;

 private:
  struct ContextList;
  struct KeyLabels;

  std::string DeriveLabeledKey(const KeyMaterial& material, const KeyLabels& labels,
                               std::size_t size) const;
  std::uint32_t GetCapabilities() const;
  Result<ContextList> AcceptContexts(const NegotiateRequest& request, std::string_view message);
  std::string EncodeResponse(const ContextList& contexts, WallTime now) const;

  bool offers_kerberos_;
  std::uint16_t security_mode_;
  bool has_leases_;
  bool offers_multichannel_;
  Guid server_guid_;
  bool is_linux_client_ = false;
  std::uint16_t system_version_ = 0;
  Dialect dialect_ = Dialect::kNone;
  SigningAlgorithm signing_algorithm_ = SigningAlgorithm::kHmacSha256;
  CipherAlgorithm cipher_algorithm_ = CipherAlgorithm::kNone;
  std::optional<NegotiateRequest> request_;  // Absent if an SMB1 message selected the dialect.
  PreauthHash preauth_hash_;
};

}  // namespace godwit::frontend::smb
