#pragma once

#include <memory>
#include <optional>
#include <string>

#include "domain/directory_connection.h"
#include "effects/environment.h"
#include "effects/semaphore.h"
#include "identity/domain_backend.h"
#include "platform/host/child_process.h"
#include "platform/storage/thread_pool_storage.h"

namespace godwit::domain {

class TicketAcceptor;

// Runs the libraries' blocking calls on threads of its own. Tickets have separate ones, so a silent
// controller cannot delay them, or any file operation. See ProcessLauncher for when to construct
// it.
class ActiveDirectory final : public identity::DomainBackend {
 public:
  using Credentials = identity::DomainCredentialsPointer;

  ActiveDirectory(platform::EventLoop& loop, Environment environment);

  Answer<identity::DomainLogon> AcceptTicket(Credentials credentials, std::string token,
                                             identity::LogonProtocol protocol) override;
  Answer<identity::DomainLogon> VerifyNtlmResponse(Credentials credentials,
                                                   identity::NtlmExchange exchange) override;
  Answer<identity::DomainDescription> DescribeDomain(Credentials credentials) override;
  Answer<proto::PendingPassword> GeneratePassword(Credentials credentials) override;
  Answer<proto::Keytab> ApplyPendingPassword(Credentials credentials) override;
  Answer<AccountList> FindAccounts(Credentials credentials,
                                   std::vector<std::string> queries) override;
  Answer<LogonList> FindEnabledUsers(Credentials credentials,
                                     std::vector<std::string> sids) override;

 private:
  template <typename Value>
  using Query = Function<Result<Value, std::string>(DirectoryConnection&)>;

  // Fails after a timeout, while `query` may continue. So `query` owns what it uses.
  template <typename Value>
  Answer<Value> AskController(Credentials credentials, Query<Value> query);
  // The same, but fails at once for a while after a failure.
  template <typename Value>
  Answer<Value> AskUnlessFailing(Credentials credentials, Query<Value> query);

  Environment environment_;
  platform::UniqueDescriptor replay_cache_;
  Credentials acceptor_credentials_;
  std::shared_ptr<const TicketAcceptor> acceptor_;
  std::string last_error_;
  Time retry_time_;
  platform::ProcessLauncher launcher_;
  Semaphore winbind_calls_;
  platform::ThreadPoolStorage ticket_threads_;
  platform::ThreadPoolStorage directory_threads_;
};

}  // namespace godwit::domain
