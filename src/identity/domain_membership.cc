#include "identity/domain_membership.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace godwit::identity {
namespace {

using persistent::AdminResult;

constexpr int kMaxKeyCount = 1024;
constexpr int kMaxControllerCount = 16;

bool IsDnsName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, [](char each) {
    return absl::ascii_isalnum(each) || each == '.' || each == '-' || each == '_';
  });
}

RequestResult<> ValidateJoin(const proto::DomainJoinRequest& request) {
  if (!IsDnsName(request.realm())) {
    return FailRequest(Status::kInvalidParameter,
                       "realm={:?} is invalid; expected the domain's DNS name",
                       request.realm().substr(0, kMaxNameSize));
  }
  if (request.controllers_size() > kMaxControllerCount ||
      !std::ranges::all_of(request.controllers(), IsDnsName)) {
    return FailRequest(Status::kInvalidParameter,
                       "a controller is invalid; expected at most {} DNS names",
                       kMaxControllerCount);
  }
  if (request.keytab().keys_size() > kMaxKeyCount) {
    return FailRequest(Status::kInvalidParameter, "key_count={} is invalid; expected at most {}",
                       request.keytab().keys_size(), kMaxKeyCount);
  }
  return {};
}

// A service principal such as cifs/HOST cannot log on, and HOST$ comes before a user's.
std::optional<std::string> SelectAccountPrincipal(const proto::Keytab& keytab,
                                                  const std::string& realm) {
  std::optional<std::string> selected;
  for (const proto::KerberosKey& key : keytab.keys()) {
    const std::string& principal = key.principal();
    if (principal.ends_with("$@" + realm)) return principal;
    if (!selected && principal.ends_with('@' + realm)) selected = principal;
  }
  return selected;
}

template <typename Message>
std::optional<Message> UnsealMessage(Cryptography& cryptography, const std::string& sealed) {
  Message message;
  if (sealed.empty()) return message;
  const auto encoded = cryptography.UnsealSecret(sealed);
  if (!encoded || !message.ParseFromString(*encoded)) return std::nullopt;
  return message;
}

std::string SealMessage(Cryptography& cryptography, const google::protobuf::MessageLite& message) {
  const std::string encoded = message.SerializeAsString();
  return encoded.empty() ? "" : cryptography.SealSecret(encoded);
}

// Returns the keys that `keytab` replaces, or else those that the previous change had replaced.
proto::Keytab SelectPreviousKeys(const DomainCredentials& current, const proto::Keytab& keytab) {
  proto::Keytab candidates = current.keytab;
  candidates.MergeFrom(current.pending.keytab());
  proto::Keytab replaced;
  for (const proto::KerberosKey& key : candidates.keys()) {
    const auto is_same = [&](const auto& other) { return other.value() == key.value(); };
    if (std::ranges::none_of(keytab.keys(), is_same)) *replaced.add_keys() = key;
  }
  return replaced.keys().empty() ? current.previous_keytab : replaced;
}

}  // namespace

Result<DomainCredentialsPointer, std::string> DomainMembership::GetCredentials(
    const Records& records) {
  const std::string* encoded_record = records.FindEncodedDomain();
  if (encoded_record == nullptr || backend_ == nullptr) {
    return Fail(std::string("the cluster has not joined a domain"));
  }
  if (*encoded_record == encoded_record_) return credentials_;
  proto::DomainRecord domain = records.FindDomain().value();
  Cryptography& cryptography = registry_.GetCryptography();
  auto keytab = UnsealMessage<proto::Keytab>(cryptography, domain.sealed_keytab());
  auto previous_keytab =
      UnsealMessage<proto::Keytab>(cryptography, domain.sealed_previous_keytab());
  auto pending =
      UnsealMessage<proto::PendingPassword>(cryptography, domain.sealed_pending_password());
  if (!keytab || !previous_keytab || !pending) {
    return Fail(std::string(
        "no line of cluster.secret_file decrypts the domain's keys; run `godwit domain join`"));
  }
  encoded_record_ = *encoded_record;
  credentials_ = std::make_shared<const DomainCredentials>(DomainCredentials{
      std::move(domain), *std::move(keytab), *std::move(previous_keytab), *std::move(pending)});
  return credentials_;
}

Task<RequestResult<DomainCredentials>> DomainMembership::VerifyKeytab(
    const proto::DomainJoinRequest& request) {
  if (backend_ == nullptr) co_return FailRequest(Status::kNotSupported, "no Kerberos support");
  if (auto validated = ValidateJoin(request); !validated) co_return Fail(validated.error());
  DomainCredentials credentials{.keytab = request.keytab()};
  proto::DomainRecord& domain = credentials.domain;
  domain.set_realm(absl::AsciiStrToUpper(request.realm()));
  *domain.mutable_controllers() = request.controllers();
  const auto principal = SelectAccountPrincipal(request.keytab(), domain.realm());
  if (!principal) {
    co_return FailRequest(Status::kInvalidParameter,
                          "the keytab has no key of realm={0}; expected those of HOST$@{0}",
                          domain.realm());
  }
  domain.set_principal(*principal);
  const auto description =
      co_await backend_->DescribeDomain(std::make_shared<const DomainCredentials>(credentials));
  if (!description) {
    co_return FailRequest(Status::kLogonFailure, "cannot join realm={}: {}", domain.realm(),
                          description.error());
  }
  domain.set_name(description->name);
  domain.set_forest_name(description->forest_name);
  domain.set_sid(FormatSid(description->sid));
  co_return credentials;
}

Task<AdminResult> DomainMembership::JoinDomain(const proto::DomainJoinRequest& request) {
  const auto verified = co_await VerifyKeytab(request);
  if (!verified) co_return Fail(verified.error());
  const auto committed = co_await registry_.CommitChange([&](Records& records) -> RequestResult<> {
    proto::DomainRecord domain = verified->domain;
    if (const auto joined = records.FindDomain()) {
      if (joined->sid() != domain.sid()) {
        return FailRequest(Status::kObjectNameCollision,
                           "the cluster is in realm={} with sid={}; leave that domain first",
                           joined->realm(), joined->sid());
      }
    }
    Cryptography& cryptography = registry_.GetCryptography();
    domain.set_sealed_keytab(SealMessage(cryptography, request.keytab()));
    if (const auto current = GetCredentials(records); current && !request.discards_old_keys()) {
      domain.set_sealed_previous_keytab(
          SealMessage(cryptography, SelectPreviousKeys(**current, request.keytab())));
    }
    records.PutRecord(kDomain, "", domain);
    return {};
  });
  co_return committed.map([] { return proto::AdminResponse(); });
}

Task<AdminResult> DomainMembership::LeaveDomain() {
  const auto committed = co_await registry_.CommitChange([](Records& records) -> RequestResult<> {
    if (records.FindEncodedDomain() == nullptr) {
      return FailRequest(Status::kObjectNameNotFound, "the cluster has not joined a domain");
    }
    records.PutRecord(kDomain, "", proto::DomainRecord());
    records.InvalidateTokens();
    return {};
  });
  co_return committed.map([] { return proto::AdminResponse(); });
}

Task<RequestResult<DomainCredentialsPointer>> DomainMembership::StorePendingPassword() {
  const auto current = GetCredentials(co_await registry_.ReadRecords());
  if (!current) co_return FailRequest(Status::kObjectNameNotFound, "{}", current.error());
  if ((*current)->pending.has_keytab()) co_return *current;
  auto pending = co_await backend_->GeneratePassword(*current);
  if (!pending) co_return FailRequest(Status::kUnexpectedIoError, "{}", pending.error());
  DomainCredentials next = **current;
  next.pending = *std::move(pending);
  next.domain.set_sealed_pending_password(SealMessage(registry_.GetCryptography(), next.pending));
  const auto committed = co_await registry_.CommitChange([&](Records& records) -> RequestResult<> {
    const auto stored = records.FindDomain();
    if (!stored || stored->SerializeAsString() != (*current)->domain.SerializeAsString())
      return FailRequest(Status::kRetry, "another command has changed the domain's keys");
    records.PutRecord(kDomain, "", next.domain);
    return {};
  });
  co_return committed.map([&] { return std::make_shared<const DomainCredentials>(next); });
}

Task<AdminResult> DomainMembership::RotatePassword() {
  const auto credentials = co_await StorePendingPassword();
  if (!credentials) co_return Fail(credentials.error());
  const proto::PendingPassword& pending = (*credentials)->pending;
  const auto keytab = co_await backend_->ApplyPendingPassword(*credentials);
  if (!keytab) {
    co_return FailRequest(Status::kUnexpectedIoError, "{}; logons continue, so repeat this later",
                          keytab.error());
  }
  const auto committed = co_await registry_.CommitChange([&](Records& records) -> RequestResult<> {
    const auto current = GetCredentials(records);
    if (current && (*current)->keytab.SerializeAsString() == keytab->SerializeAsString()) return {};
    if (!current || (*current)->pending.password() != pending.password())
      return FailRequest(Status::kRetry, "another command has changed the domain's keys");
    proto::DomainRecord domain = (*current)->domain;
    domain.set_sealed_previous_keytab(domain.sealed_keytab());
    domain.set_sealed_keytab(SealMessage(registry_.GetCryptography(), *keytab));
    domain.clear_sealed_pending_password();
    records.PutRecord(kDomain, "", domain);
    return {};
  });
  co_return committed.map([] { return proto::AdminResponse(); });
}

Task<AdminResult> DomainMembership::GetStatus() {
  proto::AdminResponse response;
  proto::DomainStatusResponse& status = *response.mutable_domain_status();
  const Records records = co_await registry_.ReadRecords();
  const auto domain = records.FindDomain();
  if (!domain) co_return response;
  status.set_realm(domain->realm());
  status.set_name(domain->name());
  status.set_sid(domain->sid());
  status.set_principal(domain->principal());
  const auto credentials = GetCredentials(records);
  if (!credentials) {
    status.set_problem(credentials.error());
    co_return response;
  }
  for (const proto::Keytab* keytab : {&(*credentials)->keytab, &(*credentials)->previous_keytab,
                                      &(*credentials)->pending.keytab()}) {
    for (const proto::KerberosKey& key : keytab->keys()) (*status.add_keys() = key).clear_value();
  }
  const auto description = co_await backend_->DescribeDomain(*credentials);
  description ? status.set_controller(description->controller)
              : status.set_problem(description.error());
  co_return response;
}

bool ResealDomainKeys(Records& records, Cryptography& cryptography) {
  auto domain = records.FindDomain();
  if (!domain) return true;
  for (std::string* sealed :
       {domain->mutable_sealed_keytab(), domain->mutable_sealed_previous_keytab(),
        domain->mutable_sealed_pending_password()}) {
    if (sealed->empty()) continue;
    const auto encoded = cryptography.UnsealSecret(*sealed);
    if (!encoded) return false;
    *sealed = cryptography.SealSecret(*encoded);
  }
  records.PutRecord(kDomain, "", *domain);
  return true;
}

}  // namespace godwit::identity
