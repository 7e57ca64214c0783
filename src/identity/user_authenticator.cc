#include "identity/user_authenticator.h"

#include "identity/accounts.h"
#include "identity/domain_accounts.h"
#include "identity/share_authorizer.h"

namespace godwit::identity {
namespace {

// Hides whether the user exists.
constexpr Duration kLogonFailureDelay = 250ms;

// Every spelling of a name gives the same result.
std::string GetThrottleSource(const LogonAttempt& attempt) {
  const std::string& address = attempt.client_address;
  return fmt::format("{} {}", address.substr(0, address.rfind(':')),
                     FoldName(RemoveLocalDomain(attempt.name).value_or(attempt.name)));
}

// A domain can have the NetBIOS name kLocalDomain, and its accounts have no password here.
std::optional<proto::UserRecord> FindPasswordUser(const Records& records, std::string_view name) {
  // Only one domain is removed, as for the throttle.
  auto user = IsDomainAccountName(name)
                  ? records.FindRecord(kUsers, RemoveLocalDomain(name).value_or(""))
                  : FindByName(records, kUsers, name);
  return user && user->has_password() && !user->is_disabled() ? user : std::nullopt;
}

// LDAP must find the account that the controller has verified, so only a plain name is accepted.
bool IsDomainNtlmLogon(const proto::DomainRecord& domain, const NtlmExchange& exchange) {
  const std::string& name = exchange.user_name;
  return GetDomainQuery(domain, exchange.domain_name + '\\' + name) == name &&
         ValidateName("user", name) && name.find('@') == std::string::npos &&
         !access::ParseSid(name);
}

}  // namespace

UserAuthenticator::UserAuthenticator(const Dependencies& dependencies, Registry& registry,
                                     DomainMembership& membership,
                                     const access::IdentityMap& identities)
    : dependencies_(dependencies),
      registry_(registry),
      membership_(membership),
      identities_(identities),
      registrar_(dependencies.environment, registry, identities),
      bootstrap_completion_(dependencies.environment.scheduler) {
  tasks_.Spawn(AwaitFirstRead());
}

void UserAuthenticator::SetBootstrapping(bool is_bootstrapping) {
  is_bootstrapping_ = is_bootstrapping;
  bootstrap_completion_.NotifyAll();
}

Task<> UserAuthenticator::AwaitFirstRead() {
  co_await registry_.ReadRecords();
  has_read_records_ = true;
}

bool UserAuthenticator::MayAcceptTickets() const {
  return !has_read_records_ || GetAppliedRecords().FindEncodedDomain() != nullptr;
}

std::optional<ComputerAccount> UserAuthenticator::FindComputerAccount() const {
  const auto domain = GetAppliedRecords().FindDomain();
  if (!domain) return std::nullopt;
  const std::string& principal = domain->principal();
  return ComputerAccount{principal.substr(0, principal.find_first_of("$@")), domain->name()};
}

Task<Result<User>> UserAuthenticator::AuthenticateWithPassword(LogonAttempt attempt,
                                                               std::string password) {
  co_return co_await RunThrottled(attempt, TestPassword(attempt.name, password));
}

Task<Result<User>> UserAuthenticator::AuthenticateWithNtlm(LogonAttempt attempt, NtlmProof proof) {
  co_return co_await RunThrottled(attempt, TestNtlmProof(attempt, proof));
}

Task<Result<TicketLogon, std::string>> UserAuthenticator::AuthenticateWithTicket(
    std::string token, LogonProtocol protocol, std::string* user_name) {
  const auto credentials = membership_.GetCredentials(co_await registry_.ReadRecords());
  if (!credentials) co_return Fail(credentials.error());
  auto logon =
      co_await membership_.GetBackend().AcceptTicket(*credentials, std::move(token), protocol);
  if (!logon) co_return Fail(logon.error());
  if (user_name != nullptr) *user_name = logon->user.name;
  co_return (co_await AdmitDomainUser(*logon)).map([&](User user) {
    return TicketLogon{std::move(user), logon->session_key, logon->response_token};
  });
}

auto UserAuthenticator::RenewDomainUsers(std::vector<std::string> sids)
    -> Task<Result<UserList, std::string>> {
  const auto credentials = membership_.GetCredentials(co_await registry_.ReadRecords());
  if (!credentials) co_return Fail(credentials.error());
  auto logons = co_await membership_.GetBackend().FindEnabledUsers(*credentials, std::move(sids));
  if (!logons) co_return Fail(logons.error());
  UserList users;
  for (std::optional<DomainLogon>& logon : *logons) {
    users.emplace_back();
    if (!logon) continue;
    if (auto user = co_await AdmitDomainUser(*logon)) users.back() = *std::move(user);
  }
  co_return users;
}

Task<Result<User>> UserAuthenticator::RunThrottled(const LogonAttempt& attempt,
                                                   Task<Result<User>> test) {
  Scheduler& scheduler = dependencies_.environment.scheduler;
  while (is_bootstrapping_) co_await bootstrap_completion_.Wait();
  // Otherwise right passwords that wait here together, as when a node starts, would fill the
  // bucket.
  co_await registry_.ReadRecords();
  const std::string source = GetThrottleSource(attempt);
  const LogonThrottle::Admission admission = throttle_.AdmitAttempt(source, scheduler.GetTime());
  if (admission.test_delay > Duration{}) {
    dependencies_.environment.counters.Increment("identity.logon_throttled");
    co_await SleepFor(scheduler, admission.test_delay);
  }
  if (admission.is_tested) {
    Result<User> user = co_await test;
    if (user) throttle_.RecordSuccess(source, scheduler.GetTime());
    if (user || user.error() != Status::kLogonFailure) co_return user;
  }
  co_await SleepFor(scheduler, admission.failure_delay + kLogonFailureDelay);
  co_return Fail(Status::kLogonFailure);
}

Task<Result<User>> UserAuthenticator::TestPassword(const std::string& name,
                                                   const std::string& password) {
  const auto user = FindPasswordUser(GetAppliedRecords(), name);
  if (!user || password.size() > kMaxPasswordSize) co_return Fail(Status::kLogonFailure);
  const Status status =
      co_await registry_.GetPasswordChecker().CheckPassword(user->password(), password);
  if (status != Status::kSuccess) co_return Fail(status);
  co_return User{user->name(), user->sid()};
}

Task<Result<User>> UserAuthenticator::TestNtlmProof(const LogonAttempt& attempt,
                                                    const NtlmProof& proof) {
  if (const auto user = FindPasswordUser(GetAppliedRecords(), attempt.name)) {
    const auto nt_hash = dependencies_.cryptography.UnsealNtHash(user->password().sealed_nt_hash());
    if (nt_hash && proof.verify_nt_hash(*nt_hash)) co_return User{user->name(), user->sid()};
    co_return Fail(Status::kLogonFailure);
  }
  const auto credentials = membership_.GetCredentials(GetAppliedRecords());
  if (!credentials || !IsDomainNtlmLogon((*credentials)->domain, proof.exchange)) {
    co_return Fail(Status::kLogonFailure);
  }
  auto user = co_await TestWithController(*credentials, proof);
  if (user) co_return *std::move(user);
  dependencies_.environment.logger.info("cannot verify the NTLM logon of user={:?}: {}",
                                        attempt.name, user.error());
  co_return Fail(Status::kLogonFailure);
}

Task<Result<User, std::string>> UserAuthenticator::TestWithController(
    DomainCredentialsPointer credentials, const NtlmProof& proof) {
  auto logon =
      co_await membership_.GetBackend().VerifyNtlmResponse(std::move(credentials), proof.exchange);
  if (!logon) co_return Fail(logon.error());
  if (!proof.verify_base_key(logon->session_key)) co_return Fail(std::string("the MIC is wrong"));
  co_return co_await AdmitDomainUser(*logon);
}

Task<Result<User, std::string>> UserAuthenticator::AdmitDomainUser(DomainLogon& logon) {
  const std::string sid = FormatSid(logon.user.sid);
  if (!FilterSids(GetAppliedRecords(), logon)) {
    co_return Fail(fmt::format("user={:?} cannot have sid={}", logon.user.name, sid));
  }
  // A ticket can be older than a rename, after which another account has taken its name.
  const auto holder = GetAppliedRecords().FindRecord(kUsers, logon.user.name);
  const auto credentials = membership_.GetCredentials(GetAppliedRecords());
  if (holder && holder->sid() != sid && credentials) {
    const std::vector<std::string> queries{sid};
    const auto accounts = co_await membership_.GetBackend().FindAccounts(*credentials, queries);
    if (accounts && accounts->front()) logon.user.name = accounts->front()->name;
  }
  if (!IsLogonRegistered(GetAppliedRecords(), identities_, logon)) {
    // A known account needs neither its new name nor its new groups' GIDs, since rights belong to
    // SIDs. Its renewal must not fail, for example on a full volume: that would end its session.
    const auto registered = co_await registrar_.RegisterLogon(logon);
    if (!registered && GetAppliedRecords().FindEncodedRecord(kNamesBySid, sid) == nullptr) {
      co_return Fail(fmt::format("cannot register user={:?}: {}", logon.user.name,
                                 registered.error().message));
    }
  }
  User user{logon.user.name, sid, std::make_shared<const DomainGroups>(std::move(logon.group_sids)),
            logon.expiry_time};
  const auto record = FindActiveUser(GetAppliedRecords(), user);
  if (!record) co_return Fail(fmt::format("user={:?} is disabled in this cluster", user.name));
  user.name = record->name();
  co_return user;
}

}  // namespace godwit::identity
