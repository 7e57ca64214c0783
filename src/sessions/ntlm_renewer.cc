#include "sessions/ntlm_renewer.h"

#include <map>
#include <vector>

#include "sessions/session_manager.h"

namespace godwit::sessions {
namespace {

// These bound a node's load on the controllers, at two LDAP searches for each user.
constexpr Duration kRoundInterval = 15s;
constexpr std::size_t kUsersPerRound = 32;

bool HasNtlmLogon(const User& user) { return user.domain_groups && !user.expiry_time; }

}  // namespace

void NtlmRenewer::HandleNewSession(const User& user) {
  if (HasNtlmLogon(user) && !std::exchange(is_running_, true)) tasks_.Spawn(RenewLogons());
}

Task<> NtlmRenewer::RenewLogons() {
  while (is_running_) {
    co_await SleepFor(manager_.GetEnvironment().scheduler, kRoundInterval);
    is_running_ = co_await RenewNextUsers();
  }
}

Task<bool> NtlmRenewer::RenewNextUsers() {
  // A session that logs on during the query knows a later state than its answer.
  std::map<std::string, std::vector<SessionId>> sessions_by_sid;
  manager_.VisitSessions([&](const Session& session) {
    if (HasNtlmLogon(session.GetUser()))
      sessions_by_sid[session.GetUser().sid].push_back(session.GetId());
  });
  if (sessions_by_sid.empty()) co_return false;
  std::vector<std::string> sids;
  while (sids.size() < std::min(kUsersPerRound, sessions_by_sid.size())) {
    const auto next = sessions_by_sid.upper_bound(last_sid_);
    last_sid_ = (next == sessions_by_sid.end() ? sessions_by_sid.begin() : next)->first;
    sids.push_back(last_sid_);
  }
  const auto users = co_await manager_.GetPolicy().GetLogonService().RenewDomainUsers(sids);
  // A user whose query always fails must not block the others.
  last_sid_ = sids[users ? users->size() - 1 : 0];
  if (!users) co_return true;
  for (std::size_t index = 0; index < users->size(); ++index) {
    const std::optional<User>& user = (*users)[index];
    for (const SessionId id : sessions_by_sid.at(sids[index])) {
      // The node that has a moving session afterwards renews it in its own turn.
      const SessionPointer session = manager_.FindSession(id);
      if (!session || session->IsQuiesced() || !HasNtlmLogon(session->GetUser())) continue;
      if (!user) {
        tasks_.Spawn(manager_.RevokeSession(session));
      } else if (user->domain_groups->digest != session->GetUser().domain_groups->digest) {
        session->Reauthenticate(*user);
      }
    }
  }
  co_return true;
}

}  // namespace godwit::sessions
