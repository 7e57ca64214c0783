// The steps of WorkloadClient that replace and delete files, and that force closes.

#include "fault/recorder/workload.h"
#include "platform/tls/random.h"

namespace godwit::fault {
namespace {

using enum OperationKind;

constexpr int kMaxReplaceAttemptCount = 4;

}  // namespace

// Does not use the seed, which the successor of a crashed client shares with it.
std::uint32_t WorkloadClient::GenerateUniqueNumber() {
  return static_cast<std::uint32_t>(platform::GenerateRandomInteger());
}

// An editor's save: it writes a temporary file, and renames it over the original.
Task<> WorkloadClient::ReplaceFile(Object file) {
  const auto open = co_await CreateTemporaryFile();
  if (!open) co_return;
  const Value content{GenerateUniqueNumber(), GenerateUniqueNumber()};
  const auto write = co_await session_->SendRequest(*open, {.kind = kWrite, .value = content});
  std::optional<Success> replacement;
  for (int attempt = 0; write && !replacement && attempt < kMaxReplaceAttemptCount; ++attempt) {
    replacement = co_await session_->SendRequest(
        *open, {.kind = kReplace, .access = kAllAccess, .object = file, .value = content});
    co_await SleepUpTo(kMaxHoldTime);
  }
  co_await CloseFile(*open, !replacement);
}

Task<> WorkloadClient::ReadOrDeleteFile(Object file) {
  const bool should_delete = GenerateBelow(2 * GetStepsPerChange(file)) == 0;
  const Operation request{.kind = kOpen,
                          .access = should_delete ? kAllAccess : kReadAccess,
                          .share_access = GenerateBelow(8) == 0 ? kReadAccess : kAllAccess,
                          .object = file,
                          .is_delete_on_close = should_delete && GenerateBelow(2) == 0};
  const auto open = co_await session_->SendRequest(request);
  if (!open) co_return;
  co_await session_->SendRequest(*open, {.kind = kRead});
  co_await SleepUpTo(kMaxHoldTime);
  co_await CloseFile(*open, should_delete && !request.is_delete_on_close);
}

// The close of the counter file or the session races with whatever this client holds or requests.
Task<> WorkloadClient::RunStepsUntilForcedClose() {
  RecordingSession administrator(context_, Protocol::kNative, std::nullopt);
  co_await administrator.SendRequest({.kind = kConnect, .can_move = true});
  const std::uint64_t session_id = co_await FindSessionId(administrator);
  bool is_close_pending = session_id != 0;
  const auto force_close = [&]() -> Task<> {
    co_await SleepUpTo(kMaxHoldTime);
    const auto open = GenerateBelow(3) == 0 ? std::nullopt : counter_file_;
    const auto close = co_await administrator.SendForcedClose(*session_, session_id, open);
    if (!close) co_await administrator.SendForcedClose(*session_, session_id, open);
    is_close_pending = false;
  };
  TaskScope scope;
  if (is_close_pending) scope.Spawn(force_close());
  while (is_close_pending) {
    co_await RunStep();
    co_await SleepFor(context_.scheduler, 1ms);
  }
  co_await session_->SendRequest(*counter_file_, {.kind = kRead});
  co_await session_->SendRequest(*counter_file_, {.kind = kClose});
  co_await administrator.SendRequest({.kind = kLogOff});
  // The administrator's session must not be destroyed inside the delivery of its last answer.
  co_await SleepFor(context_.scheduler, 1ms);
  co_await OpenCounterFile();
}

// Returns 0 if the session's node does not report it.
Task<std::uint64_t> WorkloadClient::FindSessionId(RecordingSession& administrator) {
  const auto open = co_await CreateTemporaryFile();
  if (!open) co_return 0;
  const auto answer = co_await administrator.SendRequest(
      {.kind = kFindSession, .object = context_.history.GetOperation(open->index).object});
  co_await CloseFile(*open, true);
  co_return answer ? answer->session_id : 0;
}

RecordingSession::Outcome WorkloadClient::CreateTemporaryFile() {
  return session_->SendRequest({.kind = kOpen,
                                .access = kAllAccess,
                                .object = {ObjectType::kTemporaryFile, GenerateUniqueNumber()}});
}

Task<> WorkloadClient::CloseFile(Success open, bool should_delete) {
  if (should_delete) co_await session_->SendRequest(open, {.kind = kDelete});
  co_await session_->SendRequest(open, {.kind = kClose});
}

}  // namespace godwit::fault
