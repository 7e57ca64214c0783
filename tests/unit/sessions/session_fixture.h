#pragma once

#include <random>

#include "effects/serving_clock.h"
#include "sessions/session_manager.h"
#include "unit/files/file_cluster.h"

namespace godwit::sessions {

using files::GetStatus;
using files::LockElement;
using files::MakeOptions;

inline constexpr TreeId kTree{1};
inline constexpr LockElement kExclusiveLock{{0, 10}, LockElement::kExclusive};

struct EmptyIdentityMap : access::IdentityMap {
  std::optional<access::UnixId> FindUnixId(const access::Sid&) const override { return {}; }
  std::optional<access::Sid> FindSidByUnixId(access::UnixId) const override { return {}; }
  std::optional<std::string> FindName(const access::Sid&) const override { return {}; }
  std::optional<access::Sid> FindSidByName(std::string_view) const override { return {}; }
};

// Accepts NTLM for any name whose hash is 16 times 'h', and no ticket. Knows no principal.
class FakeDirectory final : public identity::LogonService, public identity::PrincipalLookup {
 public:
  bool MayAcceptTickets() const override { return false; }
  std::optional<identity::ComputerAccount> FindComputerAccount() const override { return {}; }
  Task<Result<identity::TicketLogon, std::string>> AuthenticateWithTicket(
      std::string /*token*/, identity::LogonProtocol /*protocol*/,
      std::string* /*user_name*/) override {
    co_return Fail(std::string("no domain"));
  }
  Task<Result<User>> AuthenticateWithNtlm(LogonAttempt attempt,
                                          identity::NtlmProof proof) override {
    if (!proof.verify_nt_hash(std::string(16, 'h'))) co_return Fail(Status::kLogonFailure);
    co_return User{std::move(attempt.name), "S-1-5-21-1"};
  }
  // Reports only the first of `sids`, as disabled. Fails if that is "unreadable".
  Task<Result<UserList, std::string>> RenewDomainUsers(std::vector<std::string> sids) override {
    if (sids.front() == "unreadable") co_return Fail(std::string("cannot read tokenGroups"));
    co_return UserList(1);
  }
  Task<identity::PrincipalList> FindPrincipals(std::vector<std::string> texts) override {
    co_return identity::PrincipalList(texts.size());
  }
  access::Sid GetLocalDomainSid() const override { return {5, {21}}; }
  std::optional<identity::JoinedDomain> FindJoinedDomain() const override { return {}; }
};

// Gives every user the same access to every share.
class FakePolicy : public AccessPolicy {
 public:
  void SetAccess(Result<files::TreeOptions> access) {
    access_ = std::move(access);
    ++version_;
  }

  Task<Result<User>> Authenticate(LogonAttempt attempt, std::string /*password*/) override {
    co_return User{.name = attempt.name};
  }
  bool IsUserActive(const User& /*user*/) const override { return true; }
  Task<Result<files::TreeOptions>> AuthorizeShare(const User& /*user*/,
                                                  std::string /*share*/) override {
    ++authorization_count;
    co_return access_;
  }
  Task<std::vector<std::string>> ListShares(const User& /*user*/) override {
    co_return std::vector<std::string>{"share"};
  }
  Task<AdminResult> Administer(const User& /*user*/,
                               const proto::AdminRequest& /*request*/) override {
    co_return proto::AdminResponse();
  }
  void RecordEvent(audit::Event /*event*/) override {}
  std::shared_ptr<const void> GetChangeToken() const override { return nullptr; }
  const access::IdentityMap& GetIdentityMap() const override { return identities_; }
  identity::LogonService& GetLogonService() override { return directory_; }
  identity::PrincipalLookup& GetPrincipalLookup() override { return directory_; }
  std::uint64_t GetVersion() const override { return version_; }

  int authorization_count = 0;

 private:
  Result<files::TreeOptions> access_ = files::TreeOptions{.root_path = "/share"};
  EmptyIdentityMap identities_;
  FakeDirectory directory_;
  std::uint64_t version_ = 0;
};

struct FakeLink : ClientLink {
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void HandleDetached() override { is_detached = true; }

  bool is_detached = false;
};

struct FakeRedirectResolver final : RedirectResolver {
  NodeId GetHomeNode(std::string_view /*server_address*/) const override { return {}; }
  std::optional<NodeId> FindRedirectTarget(std::string_view /*server_address*/,
                                           bool /*is_transferable*/) const override {
    return std::nullopt;
  }
  std::optional<NodeId> FindMovedSession(SessionId /*id*/) const override { return std::nullopt; }
  std::string GetClientAddress(NodeId /*node*/) const override { return {}; }
};

// A session manager with small limits on node 0, and one session that has connected kTree.
class SessionFixture : public files::FileClusterTest {
 protected:
  SessionFixture() {
    lease.ExtendTo(environment.scheduler.GetTime() + kLeaseDuration);
    manager.HandleView({.generation = Generation{5}, .members = {environment.self}});
    session = StartSession();
  }

  SessionManager::Dependencies MakeDependencies() {
    return {.generate_random_bytes =
                [this](std::size_t size) {
                  std::string bytes(size, '\0');
                  for (char& byte : bytes) byte = static_cast<char>(random());
                  return bytes;
                },
            .is_frozen = [this] { return is_frozen; },
            .redirect_resolver = &redirect_resolver,
            .send =
                [this](NodeId recipient, SessionMessenger::Message message) {
                  if (recipient != environment.self.id) return;
                  environment.scheduler.Post([this, recipient, content = std::move(message)] {
                    manager.HandleMessage(recipient, content);
                  });
                }};
  }

  SessionPointer StartSession() {
    SessionPointer started =
        manager.CreateSession({.name = "user", .sid = "S-1-5-21-1"}, {.link = &link}).value();
    EXPECT_EQ(simulation.RunTask(started->GetTrees().Connect(kTree, "share")), Status::kSuccess);
    return started;
  }

  Result<OpenedFile> TryOpen(std::string_view access = "rw", TreeId tree_id = kTree) {
    return simulation.RunTask(session->GetOpener().Open(tree_id, "file", MakeOptions(access)));
  }
  HandleId OpenHandle(TreeId tree_id = kTree) { return TryOpen("rw", tree_id).value().handle_id; }

  Status ChangeLocks(HandleId handle_id, const std::vector<LockElement>& elements) {
    return GetStatus(simulation.RunTask(session->GetLocks().ChangeLocks(handle_id, elements)));
  }

  Task<Result<Version>> WaitForLock(HandleId handle_id, std::uint64_t request_id) {
    return session->GetLocks().ChangeLocks(
        handle_id, {&kExclusiveLock, 1},
        WaitOptions{.request_id = RequestId{request_id}, .on_queued = [] {}});
  }

  // Asks another node.
  bool IsFileOpen() {
    return second.TryOpen("file", MakeOptions("r", "")) == Status::kSharingViolation;
  }

  void ExpireLease() { simulation.RunFor(kLeaseDuration); }
  void RenewLease() { lease.ExtendTo(environment.scheduler.GetTime() + kLeaseDuration); }

  static constexpr Duration kLeaseDuration = 100s;

  const Environment process_environment = first.process.GetEnvironment();
  ServingClock serving_clock{process_environment.scheduler,
                             [this] { return lease.HasTimeLeft() && !is_frozen; }};
  Environment environment{process_environment.self, process_environment.scheduler,
                          process_environment.counters, process_environment.logger, serving_clock};
  membership::NodeLease lease{environment.scheduler};
  FakePolicy policy;
  FakeLink link;
  std::mt19937 random{1};
  bool is_frozen = false;
  Context context{environment,
                  lease,
                  first.service,
                  policy,
                  {.max_tree_count = 2,
                   .max_handle_count = 2000,
                   .max_lock_count = 4,
                   .max_waiter_count = 2,
                   .max_node_lock_count = 8}};
  FakeRedirectResolver redirect_resolver;
  SessionManager manager{context, MakeDependencies()};
  SessionPointer session;
};

}  // namespace godwit::sessions
