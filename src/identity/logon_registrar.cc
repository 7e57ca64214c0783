#include "identity/logon_registrar.h"

#include "identity/domain_accounts.h"

namespace godwit::identity {
namespace {

// A batch ends with the logon that reaches one of these.
constexpr std::size_t kMaxChangedKeyCount = 512;
constexpr std::size_t kMaxCheckedSidCount = 8192;

constexpr Duration kBatchDelay = 5ms;
// An administrator's changes do not yield, and an outage makes a commit's duration meaningless.
constexpr Duration kMaxYieldDuration = 10s;
constexpr Duration kMaxQuietPeriod = 2s;

}  // namespace

Task<RequestResult<>> LogonRegistrar::RegisterLogon(const DomainLogon& logon) {
  Request request{logon, WaitQueue(environment_.scheduler)};
  requests_.push_back(&request);
  if (!std::exchange(is_committing_, true)) tasks_.Spawn(CommitRequests());
  co_await request.completion.Wait();
  co_return request.result;
}

Task<> LogonRegistrar::CommitRequests() {
  while (!requests_.empty()) {
    co_await SleepFor(environment_.scheduler, kBatchDelay);
    std::size_t request_count = 0;
    Time attempt_time;
    const RequestResult<> committed = co_await registry_.CommitChange([&](Records& records) {
      attempt_time = environment_.scheduler.GetTime();
      request_count = ApplyRequests(records);
      return RequestResult<>();
    });
    environment_.counters.Increment("identity.logon_batches");
    for (; request_count > 0; --request_count) {
      if (!committed) requests_.front()->result = committed;
      requests_.front()->completion.NotifyAll();
      requests_.pop_front();
    }
    co_await YieldToOtherNodes(environment_.scheduler.GetTime() - attempt_time);
  }
  is_committing_ = false;
}

// Every node's transaction conflicts with all others, and the same nodes would always arrive first.
// So a node that has committed waits until the others' repetitions have ended. Each takes a
// commit for its failure, and one for its success.
Task<> LogonRegistrar::YieldToOtherNodes(Duration commit_duration) {
  const Time deadline = environment_.scheduler.GetTime() + kMaxYieldDuration;
  std::uint64_t version = 0;
  do {
    version = registry_.GetVersion();
    co_await SleepFor(environment_.scheduler, std::min(3 * commit_duration, kMaxQuietPeriod));
  } while (registry_.GetVersion() != version && environment_.scheduler.GetTime() < deadline);
}

std::size_t LogonRegistrar::ApplyRequests(Records& records) {
  records.MarkAdditive();
  std::size_t request_count = 0;
  std::size_t sid_count = 0;
  while (request_count < requests_.size() && records.GetChangeCount() < kMaxChangedKeyCount &&
         sid_count < kMaxCheckedSidCount) {
    Request& request = *requests_[request_count++];
    request.result = RegisterDomainLogon(records, identities_, request.logon);
    sid_count += request.logon.group_sids.size();
  }
  return request_count;
}

}  // namespace godwit::identity
