#include "identity/logon_registrar.h"

#include "identity/domain_accounts.h"

namespace godwit::identity {
namespace {

// A batch ends with the logon that reaches one of these.
constexpr std::size_t kMaxChangedKeyCount = 512;
constexpr std::size_t kMaxCheckedSidCount = 8192;

// Every node's transaction conflicts with all others. Without a pause before each, the master's
// would always arrive first.
constexpr Duration kBatchDelay = 5ms;

}  // namespace

Task<RequestResult<>> LogonRegistrar::RegisterLogon(const DomainLogon& logon) {
  Request request{logon, WaitQueue(environment_.scheduler)};
  requests_.push_back(&request);
  if (requests_.size() == 1) tasks_.Spawn(CommitRequests());
  co_await request.completion.Wait();
  co_return request.result;
}

Task<> LogonRegistrar::CommitRequests() {
  while (!requests_.empty()) {
    co_await SleepFor(environment_.scheduler, kBatchDelay);
    std::size_t request_count = 0;
    const RequestResult<> committed = co_await registry_.CommitChange([&](Records& records) {
      request_count = ApplyRequests(records);
      return RequestResult<>();
    });
    environment_.counters.Increment("identity.logon_batches");
    for (; request_count > 0; --request_count) {
      if (!committed) requests_.front()->result = committed;
      requests_.front()->completion.NotifyAll();
      requests_.pop_front();
    }
  }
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
