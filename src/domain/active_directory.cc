#include "domain/active_directory.h"

#include <atomic>
#include <chrono>

#include <sys/mman.h>

#include "domain/account_password.h"
#include "domain/ticket_acceptor.h"
#include "domain/winbind.h"

namespace godwit::domain {
namespace {

using identity::DomainLogon;

constexpr std::size_t kTicketThreadCount = 2;
constexpr std::size_t kDirectoryThreadCount = 8;
constexpr std::size_t kMaxWinbindCallCount = 8;
constexpr std::size_t kMaxQueuedWinbindCallCount = 256;
// Longer than a connection attempt to each of several controllers, and well below the clients'.
constexpr Duration kQueryTimeout = 10s;
constexpr Duration kRetryDelay = 5s;

}  // namespace

ActiveDirectory::ActiveDirectory(platform::EventLoop& loop, Environment environment)
    : environment_(environment),
      replay_cache_(memfd_create("replay-cache", MFD_CLOEXEC)),
      launcher_(loop),
      winbind_calls_(loop, kMaxWinbindCallCount),
      ticket_threads_(loop, nullptr, kTicketThreadCount),
      directory_threads_(loop, nullptr, kDirectoryThreadCount) {}

auto ActiveDirectory::AcceptTicket(Credentials credentials, std::string token,
                                   identity::LogonProtocol protocol) -> Answer<DomainLogon> {
  std::shared_ptr<const TicketAcceptor> acceptor = acceptor_;
  if (credentials != acceptor_credentials_) {
    auto created = co_await ticket_threads_.Run(
        [&](FileSystem&) { return TicketAcceptor::Create(*credentials, *replay_cache_); });
    if (!created) co_return Fail(created.error());
    acceptor_ = acceptor = std::make_shared<const TicketAcceptor>(*std::move(created));
    acceptor_credentials_ = credentials;
  }
  const WallTime now = environment_.scheduler.GetWallTime();
  co_return co_await ticket_threads_.Run(
      [&](FileSystem&) { return acceptor->AcceptToken(token, protocol, now); });
}

auto ActiveDirectory::VerifyNtlmResponse(Credentials credentials, identity::NtlmExchange exchange)
    -> Answer<DomainLogon> {
  if (winbind_calls_.GetTaskCount() >= kMaxQueuedWinbindCallCount) {
    co_return Fail(fmt::format("{} logons are waiting for winbind", kMaxQueuedWinbindCallCount));
  }
  auto session_key = co_await winbind_calls_.RunWithPermit(VerifyWithWinbind(launcher_, exchange));
  if (!session_key) co_return Fail(session_key.error());
  // ntlm_auth returns no SIDs.
  auto logon = co_await AskController<DomainLogon>(
      std::move(credentials),
      [name =
           exchange.user_name](DirectoryConnection& directory) -> Result<DomainLogon, std::string> {
        const auto user = directory.FindAccount(name);
        if (!user) return Fail(user.error());
        if (!*user || (*user)->is_group) return Fail(std::string("LDAP has no such user"));
        return directory.ListGroups((*user)->sid).map([&](std::vector<access::Sid> group_sids) {
          return DomainLogon{**user, std::move(group_sids)};
        });
      });
  if (logon) logon->session_key = *std::move(session_key);
  co_return logon;
}

auto ActiveDirectory::DescribeDomain(Credentials credentials)
    -> Answer<identity::DomainDescription> {
  return AskController<identity::DomainDescription>(std::move(credentials),
                                                    &DirectoryConnection::DescribeDomain);
}

auto ActiveDirectory::GeneratePassword(Credentials credentials) -> Answer<proto::PendingPassword> {
  return AskController<proto::PendingPassword>(credentials, [credentials](DirectoryConnection&) {
    return domain::GeneratePassword(*credentials);
  });
}

auto ActiveDirectory::ApplyPendingPassword(Credentials credentials) -> Answer<proto::Keytab> {
  return AskController<proto::Keytab>(credentials, [credentials](DirectoryConnection&) {
    return domain::ApplyPendingPassword(*credentials);
  });
}

auto ActiveDirectory::FindAccounts(Credentials credentials, std::vector<std::string> queries)
    -> Answer<AccountList> {
  return AskUnlessFailing<AccountList>(
      std::move(credentials),
      [queries =
           std::move(queries)](DirectoryConnection& directory) -> Result<AccountList, std::string> {
        AccountList accounts;
        for (const std::string& query : queries) {
          auto account = directory.FindAccount(query);
          if (!account) return Fail(account.error());
          accounts.push_back(*std::move(account));
        }
        return accounts;
      });
}

auto ActiveDirectory::FindEnabledUsers(Credentials credentials, std::vector<std::string> sids)
    -> Answer<LogonList> {
  return AskUnlessFailing<LogonList>(
      std::move(credentials),
      [sids = std::move(sids), now = environment_.scheduler.GetWallTime(),
       deadline = std::chrono::steady_clock::now() + kQueryTimeout / 2](
          DirectoryConnection& directory) -> Result<LogonList, std::string> {
        LogonList logons;
        for (const std::string& sid : sids) {
          auto logon = directory.FindEnabledUser(sid, now);
          if (!logon && logons.empty()) return Fail(logon.error());
          if (!logon) break;
          logons.push_back(*std::move(logon));
          if (std::chrono::steady_clock::now() >= deadline) break;
        }
        return logons;
      });
}

template <typename Value>
auto ActiveDirectory::AskController(Credentials credentials, Query<Value> query) -> Answer<Value> {
  struct Call {
    WaitQueue end;
    std::atomic<bool> has_timed_out = false;
    Result<Value, std::string> result;  // Belongs to the job until it is complete.
  };
  const std::shared_ptr<Call> call(new Call{WaitQueue(environment_.scheduler)});
  Timer timeout_timer(environment_.scheduler);
  timeout_timer.Start(kQueryTimeout, [&] {
    call->has_timed_out = true;
    call->end.NotifyAll();
  });
  directory_threads_.Submit(
      [call, credentials, query = std::move(query)](FileSystem&) mutable {
        if (call->has_timed_out) return;
        auto directory = DirectoryConnection::Connect(*credentials);
        call->result = directory ? query(*directory) : Fail(directory.error());
      },
      [call] { call->end.NotifyAll(); });
  co_await call->end.Wait();
  if (call->has_timed_out) {
    co_return Fail(fmt::format("no controller of realm={} has answered within {} s",
                               credentials->domain.realm(), kQueryTimeout / 1s));
  }
  if (call->result) retry_time_ = {};
  co_return std::move(call->result);
}

template <typename Value>
auto ActiveDirectory::AskUnlessFailing(Credentials credentials, Query<Value> query)
    -> Answer<Value> {
  if (environment_.scheduler.GetTime() < retry_time_) co_return Fail(last_error_);
  auto result = co_await AskController(std::move(credentials), std::move(query));
  if (result) co_return result;
  const Time now = environment_.scheduler.GetTime();
  if (now >= retry_time_) environment_.logger.warn("cannot look up accounts: {}", result.error());
  last_error_ = result.error();
  retry_time_ = now + kRetryDelay;
  co_return result;
}

}  // namespace godwit::domain
