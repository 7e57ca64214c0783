#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "domain/keytab.h"
#include "identity/domain_backend.h"

namespace godwit::domain {

// Verifies Kerberos tokens with the GSSAPI. It uses no network and no disk. Thread-safe.
class TicketAcceptor {
 public:
  // `replay_cache` is a memory file, which outlives the result.
  static Result<TicketAcceptor, std::string> Create(const identity::DomainCredentials& credentials,
                                                    int replay_cache);

  Result<identity::DomainLogon, std::string> AcceptToken(std::string_view token,
                                                         identity::LogonProtocol protocol,
                                                         WallTime now) const;

 private:
  TicketAcceptor(MemoryKeytab keytab, std::string replay_cache_name)
      : keytab_(std::move(keytab)), replay_cache_name_(std::move(replay_cache_name)) {}

  MemoryKeytab keytab_;
  std::string replay_cache_name_;
};

}  // namespace godwit::domain
