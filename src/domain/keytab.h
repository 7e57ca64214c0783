#pragma once

// The keys of the computer account, as MIT Kerberos takes them.

#include <memory>
#include <string>

#include <krb5.h>

#include "base/status.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::domain {

// The library's state for one thread.
class KerberosContext {
 public:
  // Fails if the host's krb5.conf is invalid.
  static Result<KerberosContext, std::string> Create();

  krb5_context operator*() const { return context_.get(); }
  std::string DescribeError(krb5_error_code code) const;

 private:
  explicit KerberosContext(krb5_context context) : context_(context, krb5_free_context) {}

  std::shared_ptr<_krb5_context> context_;
};

Result<std::shared_ptr<krb5_principal_data>, std::string> ParsePrincipal(
    const KerberosContext& context, const std::string& name);

Result<proto::Keytab, std::string> ReadKeytab(const std::string& path);

// A keytab that exists only in this process's memory, so that no key reaches a disk. Any thread can
// open it by its name until this object is destroyed.
class MemoryKeytab {
 public:
  static Result<MemoryKeytab, std::string> Create(const KerberosContext& context,
                                                  const proto::Keytab& keytab);

  krb5_keytab operator*() const { return keytab_.get(); }
  const std::string& GetName() const { return name_; }

 private:
  std::string name_;
  std::shared_ptr<_krb5_kt> keytab_;
};

// Gets a ticket of `principal` for `service`, or a ticket-granting one if that is null. Blocks.
Result<std::shared_ptr<krb5_creds>, std::string> RequestTicket(const KerberosContext& context,
                                                               const std::string& principal,
                                                               const proto::Keytab& keytab,
                                                               const char* service);

// Gets a ticket-granting ticket of `principal` from a controller. The calling thread's GSSAPI calls
// use it until the result is destroyed. Blocks.
Result<std::shared_ptr<void>, std::string> LogOnWithKeytab(const std::string& principal,
                                                           const proto::Keytab& keytab);

}  // namespace godwit::domain
