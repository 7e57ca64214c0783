#include "domain/keytab.h"

#include <fmt/format.h>
#include <gssapi/gssapi_krb5.h>

#include "platform/tls/random.h"

namespace godwit::domain {
namespace {

// Owns a handle that `release(context, handle)` frees, and keeps its context alive.
template <typename Object, typename Release>
std::shared_ptr<Object> OwnHandle(const KerberosContext& context, Object* handle, Release release) {
  return {handle, [context, release](Object* object) { release(*context, object); }};
}

std::string GenerateMemoryName() {
  return fmt::format("MEMORY:{:x}", platform::GenerateRandomInteger());
}

krb5_error_code AppendKey(const KerberosContext& context, const krb5_keytab_entry& entry,
                          proto::Keytab& keytab) {
  char* name = nullptr;
  if (const auto code = krb5_unparse_name(*context, entry.principal, &name)) return code;
  proto::KerberosKey& key = *keytab.add_keys();
  key.set_principal(OwnHandle(context, name, krb5_free_unparsed_name).get());
  key.set_version(entry.vno);
  key.set_encryption_type(entry.key.enctype);
  key.set_value(entry.key.contents, entry.key.length);
  return 0;
}

}  // namespace

Result<KerberosContext, std::string> KerberosContext::Create() {
  krb5_context context = nullptr;
  if (const auto code = krb5_init_context(&context)) {
    return Fail(fmt::format("cannot initialize Kerberos: {}",
                            KerberosContext(nullptr).DescribeError(code)));
  }
  return KerberosContext(context);
}

std::string KerberosContext::DescribeError(krb5_error_code code) const {
  return OwnHandle(*this, krb5_get_error_message(**this, code), krb5_free_error_message).get();
}

Result<std::shared_ptr<krb5_principal_data>, std::string> ParsePrincipal(
    const KerberosContext& context, const std::string& name) {
  krb5_principal principal = nullptr;
  if (const auto code = krb5_parse_name(*context, name.c_str(), &principal)) {
    return Fail(fmt::format("principal={:?} is invalid: {}", name, context.DescribeError(code)));
  }
  return OwnHandle(context, principal, krb5_free_principal);
}

Result<proto::Keytab, std::string> ReadKeytab(const std::string& path) {
  const auto context = KerberosContext::Create();
  if (!context) return Fail(context.error());
  krb5_keytab handle = nullptr;
  krb5_error_code code = krb5_kt_resolve(**context, ("FILE:" + path).c_str(), &handle);
  if (code != 0) return Fail(context->DescribeError(code));
  const auto file = OwnHandle(*context, handle, krb5_kt_close);
  krb5_kt_cursor cursor = nullptr;
  code = krb5_kt_start_seq_get(**context, handle, &cursor);
  if (code != 0) return Fail(context->DescribeError(code));

  proto::Keytab keytab;
  krb5_keytab_entry entry;
  while (code == 0 && (code = krb5_kt_next_entry(**context, handle, &entry, &cursor)) == 0) {
    code = AppendKey(*context, entry, keytab);
    krb5_free_keytab_entry_contents(**context, &entry);
  }
  krb5_kt_end_seq_get(**context, handle, &cursor);
  if (code != KRB5_KT_END) return Fail(context->DescribeError(code));
  return keytab;
}

Result<MemoryKeytab, std::string> MemoryKeytab::Create(const KerberosContext& context,
                                                       const proto::Keytab& keytab) {
  MemoryKeytab result;
  result.name_ = GenerateMemoryName();
  krb5_keytab handle = nullptr;
  if (const auto code = krb5_kt_resolve(*context, result.name_.c_str(), &handle)) {
    return Fail(context.DescribeError(code));
  }
  result.keytab_ = OwnHandle(context, handle, krb5_kt_close);
  for (const proto::KerberosKey& key : keytab.keys()) {
    const auto principal = ParsePrincipal(context, key.principal());
    if (!principal) return Fail(principal.error());
    std::string value = key.value();
    krb5_keytab_entry entry{.principal = principal->get(),
                            .vno = key.version(),
                            .key = {.enctype = key.encryption_type(),
                                    .length = static_cast<unsigned int>(value.size()),
                                    .contents = reinterpret_cast<krb5_octet*>(value.data())}};
    if (const auto code = krb5_kt_add_entry(*context, handle, &entry)) {
      return Fail(context.DescribeError(code));
    }
  }
  return result;
}

Result<std::shared_ptr<krb5_creds>, std::string> RequestTicket(const KerberosContext& context,
                                                               const std::string& principal,
                                                               const proto::Keytab& keytab,
                                                               const char* service) {
  const auto keys = MemoryKeytab::Create(context, keytab);
  const auto client = ParsePrincipal(context, principal);
  if (!keys || !client) return Fail(keys ? client.error() : keys.error());
  auto ticket = OwnHandle(context, new krb5_creds{}, [](krb5_context owner, krb5_creds* object) {
    krb5_free_cred_contents(owner, std::unique_ptr<krb5_creds>(object).get());
  });
  if (const auto code = krb5_get_init_creds_keytab(*context, ticket.get(), client->get(), **keys, 0,
                                                   service, nullptr)) {
    return Fail(
        fmt::format("cannot log on as principal={:?}: {}", principal, context.DescribeError(code)));
  }
  return ticket;
}

Result<std::shared_ptr<void>, std::string> LogOnWithKeytab(const std::string& principal,
                                                           const proto::Keytab& keytab) {
  const auto context = KerberosContext::Create();
  if (!context) return Fail(context.error());
  const auto ticket = RequestTicket(*context, principal, keytab, nullptr);
  if (!ticket) return Fail(ticket.error());
  const auto fail_to_cache = [&](krb5_error_code code) {
    return Fail(fmt::format("cannot cache the ticket of principal={:?}: {}", principal,
                            context->DescribeError(code)));
  };
  const std::string cache_name = GenerateMemoryName();
  krb5_ccache handle = nullptr;
  krb5_error_code code = krb5_cc_resolve(**context, cache_name.c_str(), &handle);
  if (code != 0) return fail_to_cache(code);
  std::shared_ptr<void> cache = OwnHandle(*context, handle, krb5_cc_destroy);
  code = krb5_cc_initialize(**context, handle, (*ticket)->client);
  if (code == 0) code = krb5_cc_store_cred(**context, handle, ticket->get());
  if (code != 0) return fail_to_cache(code);
  OM_uint32 minor_status = 0;
  gss_krb5_ccache_name(&minor_status, cache_name.c_str(), nullptr);
  return cache;
}

}  // namespace godwit::domain
