#include "domain/account_password.h"

#include <algorithm>
#include <set>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "domain/keytab.h"
#include "platform/tls/random.h"

namespace godwit::domain {
namespace {

constexpr std::size_t kRandomByteCount = 48;

// The controller names the salt, which depends on the kind of account.
krb5_error_code DeriveKey(const KerberosContext& context, krb5_principal account,
                          std::string password, proto::KerberosKey& key) {
  krb5_enctype type = key.encryption_type();
  krb5_get_init_creds_opt options{};
  krb5_get_init_creds_opt_set_etype_list(&options, &type, 1);
  krb5_enctype offered_type = 0;
  krb5_data salt{};
  krb5_data parameters{};
  krb5_keyblock block{};
  const absl::Cleanup release = [&] {
    krb5_free_data_contents(*context, &salt);
    krb5_free_data_contents(*context, &parameters);
    krb5_free_keyblock_contents(*context, &block);
  };
  if (const auto code =
          krb5_get_etype_info(*context, account, &options, &offered_type, &salt, &parameters))
    return code;
  if (offered_type != type) return KRB5KDC_ERR_ETYPE_NOSUPP;
  const krb5_data text{.length = static_cast<unsigned int>(password.size()),
                       .data = password.data()};
  if (const auto code = krb5_c_string_to_key_with_params(
          *context, type, &text, &salt, parameters.length > 0 ? &parameters : nullptr, &block))
    return code;
  key.set_value(block.contents, block.length);
  return 0;
}

// Returns the keys of `password` that follow those of `credentials.keytab`.
Result<proto::Keytab, std::string> DeriveKeys(const KerberosContext& context,
                                              const identity::DomainCredentials& credentials,
                                              const std::string& password) {
  const std::string& principal = credentials.domain.principal();
  const auto account = ParsePrincipal(context, principal);
  if (!account) return Fail(account.error());
  std::uint32_t version = 0;
  std::set<krb5_enctype> types;
  for (const proto::KerberosKey& key : credentials.keytab.keys()) {
    version = std::max(version, key.version());
    if (krb5_c_valid_enctype(key.encryption_type())) types.insert(key.encryption_type());
  }
  proto::Keytab keytab;
  for (const krb5_enctype type : types) {
    proto::KerberosKey key;
    key.set_principal(principal);
    key.set_version(version + 1);
    key.set_encryption_type(type);
    const krb5_error_code code = DeriveKey(context, account->get(), password, key);
    if (code == 0) *keytab.add_keys() = std::move(key);
    if (code != 0 && code != KRB5KDC_ERR_ETYPE_NOSUPP) {
      return Fail(fmt::format("cannot derive a key of principal={:?}: {}", principal,
                              context.DescribeError(code)));
    }
  }
  if (keytab.keys().empty())
    return Fail(fmt::format("the controller offers no key type for principal={:?}", principal));
  return keytab;
}

}  // namespace

Result<proto::PendingPassword, std::string> GeneratePassword(
    const identity::DomainCredentials& credentials) {
  const auto context = KerberosContext::Create();
  if (!context) return Fail(context.error());
  proto::PendingPassword pending;
  // The prefix satisfies a rule of complexity, whatever follows.
  pending.set_password("Aa1-" +
                       absl::Base64Escape(platform::GenerateRandomBytes(kRandomByteCount)));
  return DeriveKeys(*context, credentials, pending.password()).map([&](proto::Keytab keytab) {
    *pending.mutable_keytab() = std::move(keytab);
    return pending;
  });
}

Result<proto::Keytab, std::string> ApplyPendingPassword(
    const identity::DomainCredentials& credentials) {
  const std::string& principal = credentials.domain.principal();
  const auto context = KerberosContext::Create();
  if (!context) return Fail(context.error());
  const auto ticket = RequestTicket(*context, principal, credentials.keytab, "kadmin/changepw");
  if (!ticket) {
    auto keytab = DeriveKeys(*context, credentials, credentials.pending.password());
    if (keytab && LogOnWithKeytab(principal, *keytab)) return keytab;
    return Fail(ticket.error());
  }
  int result = 0;
  krb5_data name{};
  krb5_data details{};
  const absl::Cleanup release = [&] {
    krb5_free_data_contents(**context, &name);
    krb5_free_data_contents(**context, &details);
  };
  const krb5_error_code code = krb5_change_password(
      **context, ticket->get(), credentials.pending.password().c_str(), &result, &name, &details);
  if (code == 0 && result == KRB5_KPASSWD_SUCCESS)
    return DeriveKeys(*context, credentials, credentials.pending.password());
  return Fail(
      fmt::format("cannot change the password of principal={:?}: {}", principal,
                  code != 0 ? context->DescribeError(code) : std::string(name.data, name.length)));
}

}  // namespace godwit::domain
