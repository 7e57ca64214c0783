// The steps of WorkloadClient that conflict with nothing that another client holds or has used.

#include "fault/recorder/workload.h"

namespace godwit::fault {

using enum OperationKind;

Task<> WorkloadClient::RunUnrelatedSteps(Callback ready_handler,
                                         const std::atomic<bool>& should_stop) {
  while (!should_stop) {
    co_await StartSession(home_node_);
    session_->MarkRequestsUnrelated();
    if (ready_handler && !session_->IsLost()) std::exchange(ready_handler, nullptr)();
    while (!should_stop && !session_->IsLost()) {
      co_await (GenerateBelow(2) == 0 ? UsePrivateFile() : ReadCommonFile());
      co_await SleepUpTo(2ms * options_.think_time_ms);
    }
    co_await session_->SendRequest({.kind = kLogOff});
  }
}

Task<> WorkloadClient::UsePrivateFile() {
  const auto open = co_await CreateTemporaryFile();
  if (!open) co_return;
  const auto lock = co_await session_->SendRequest(*open, {.kind = kLock, .is_exclusive = true});
  if (lock) co_await session_->SendRequest(*open, {.kind = kWrite, .lock_index = lock->index});
  const Object new_name{ObjectType::kTemporaryFile, GenerateUniqueNumber()};
  co_await session_->SendRequest(*open, {.kind = kRename, .object = new_name});
  co_await CloseFile(*open, /*should_delete=*/true);
}

// The clients of a failed node have read this file too.
Task<> WorkloadClient::ReadCommonFile() {
  const auto open = co_await session_->SendRequest({.kind = kOpen,
                                                    .access = kReadAccess,
                                                    .share_access = kReadAccess,
                                                    .object = {ObjectType::kLargeFile}});
  if (!open) co_return;
  co_await session_->SendRequest(*open, {.kind = kRead});
  co_await SleepUpTo(kMaxHoldTime);
  co_await session_->SendRequest(*open, {.kind = kClose});
}

}  // namespace godwit::fault
