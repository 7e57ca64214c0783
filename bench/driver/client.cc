#include "bench/driver/client.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "bench/driver/workers.h"
#include "client/session.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

constexpr char kDatabase[] = "godwit-bench";
constexpr PathId kNoPath = UINT32_MAX;
// Limits the history that a file with arbitrary content can cause.
constexpr std::size_t kMaxExtentCount = 64;

template <typename Value>
Status GetStatus(const Result<Value>& result) {
  return result ? Status::kSuccess : result.error();
}

// Removes and returns the part of `range` that one request transfers.
Range TakeChunk(Range& range) {
  const Range chunk{range.offset, std::min(range.length, client::kMaxTransferSize)};
  range = {range.offset + chunk.length, range.length - chunk.length};
  return chunk;
}

bool HasEqualBytes(std::string_view data) {
  return data.empty() || data.substr(1) == data.substr(0, data.size() - 1);
}

}  // namespace

Task<> Client::SleepUntil(Timestamp time) {
  if (const Timestamp now = Clock::now(); now < time) co_await SleepFor(context_.loop, time - now);
}

Task<> Client::ScheduleRequest(Timestamp time) {
  if (const Timestamp now = Clock::now(); now < time) co_await SleepFor(context_.loop, time - now);
  scheduled_time_ = std::max(time, wait_end_time_);
}

void Client::RecordUnsentRequest(OperationKind kind, Timestamp scheduled_time) {
  Operation entry = MakeFinishedEntry(OperationKind::kUnsent, scheduled_time);
  entry.unsent_kind = kind;
  context_.history.Append(entry);
}

void Client::RecordSave(Timestamp scheduled_time, Status status) {
  Operation entry = MakeFinishedEntry(OperationKind::kSave, scheduled_time);
  entry.status = status;
  context_.history.Append(entry);
}

Task<Handle> Client::Open(Path path, OpenMode mode) {
  Operation operation = StartOperation(OperationKind::kOpen, path.id);
  operation.mode = mode;
  const OpenAnswer answer = co_await session_->Open(GetSpelling(path), mode);
  const std::uint32_t first_session = operation.session;
  EndOperation(operation, answer.status);
  if (operation.session != first_session && mode.disposition == Disposition::kOpenIf) {
    // The attempt in the lost session may have created the file.
    context_.history[context_.history.Append(operation)].status = Status::kSessionLost;
  }
  operation.was_created = answer.was_created;
  operation.is_durable = answer.is_durable;
  co_return Handle{answer.handle, context_.history.Append(operation), path.id};
}

Task<Handle> Client::OpenOrExit(PathId path, OpenMode mode) {
  const Handle handle = co_await Open(path, mode);
  if (!IsOpen(handle)) {
    ExitWithError(fmt::format("cannot open {:?}: {}", GetSpelling(path),
                              GetStatusName(GetOpenStatus(handle))));
  }
  co_return handle;
}

Task<> Client::Close(Handle handle) {
  if (!IsOpen(handle)) co_return;
  Operation operation = StartOperation(OperationKind::kClose, handle);
  RecordOperation(operation, co_await session_->Close(handle.remote));
}

Task<bool> Client::Lock(Handle handle, Range range, bool is_exclusive, std::uint32_t timeout_ms) {
  if (!IsOpen(handle)) co_return false;
  Operation operation = StartOperation(OperationKind::kLock, handle, range);
  operation.is_exclusive = is_exclusive;
  operation.timeout_ms = timeout_ms;
  const auto handle_queued = [&operation] {
    operation.answer_time = Clock::now();
    operation.was_queued = true;
  };
  const Status status =
      co_await session_->Lock(handle.remote, {range, is_exclusive, timeout_ms, handle_queued});
  operation.was_cancelled = status == Status::kCancelled && operation.was_queued;
  RecordOperation(operation, operation.was_cancelled ? Status::kLockNotGranted : status);
  if (operation.was_queued) wait_end_time_ = operation.end_time;
  co_return operation.IsSuccess();
}

Task<> Client::Unlock(Handle handle, Range range) {
  if (!IsOpen(handle)) co_return;
  Operation operation = StartOperation(OperationKind::kUnlock, handle, range);
  RecordOperation(operation, co_await session_->Unlock(handle.remote, range));
}

Task<> Client::Read(Handle handle, Range range) {
  while (IsOpen(handle)) {
    Operation operation = StartOperation(OperationKind::kRead, handle, TakeChunk(range));
    const Result<std::string> data = co_await session_->Read(handle.remote, operation.range);
    EndOperation(operation, GetStatus(data));
    RecordRead(operation, data ? *data : std::string_view());
    if (range.length == 0 || !operation.IsSuccess()) break;
  }
}

Task<> Client::Write(Handle handle, Range range) {
  while (IsOpen(handle)) {
    Operation operation = StartOperation(OperationKind::kWrite, handle, TakeChunk(range));
    operation.fill_byte = MakeFillByte(index_ * 101 + ++write_count_);
    const std::string data(operation.range.length, static_cast<char>(operation.fill_byte));
    const Status status = co_await session_->Write(handle.remote, operation.range.offset, data);
    if (status == Status::kSuccess) operation.byte_count = static_cast<std::uint32_t>(data.size());
    RecordOperation(operation, status);
    if (range.length == 0 || !operation.IsSuccess()) break;
  }
}

Task<> Client::Flush(Handle handle) {
  if (!IsOpen(handle)) co_return;
  Operation operation = StartOperation(OperationKind::kFlush, handle);
  RecordOperation(operation, co_await session_->Flush(handle.remote));
}

Task<> Client::Stat(Path path, std::optional<std::uint64_t> expected_size) {
  Operation operation = StartOperation(OperationKind::kStat, path.id);
  const Result<std::uint64_t> size = co_await session_->GetSize(GetSpelling(path));
  operation.has_wrong_content = size && expected_size && *size != *expected_size;
  RecordOperation(operation, GetStatus(size));
}

Task<> Client::List(Path path, std::optional<ExpectedNames> expected_names) {
  Operation operation = StartOperation(OperationKind::kList, path.id);
  const Result<std::size_t> count = co_await session_->CountNames(
      GetSpelling(path), expected_names.value_or(ExpectedNames{}).suffix);
  operation.has_wrong_content = count && expected_names && *count != expected_names->count;
  RecordOperation(operation, GetStatus(count));
}

Task<> Client::Delete(Path path) {
  Operation operation = StartOperation(OperationKind::kDelete, path.id);
  RecordOperation(operation, co_await session_->Delete(GetSpelling(path)));
}

Task<Status> Client::Rename(Path path, Path new_path, bool is_replacing) {
  Operation operation = StartOperation(OperationKind::kRename, path.id);
  operation.new_path = new_path.id;
  operation.is_replacing = is_replacing;
  RecordOperation(
      operation, co_await session_->Rename(GetSpelling(path), GetSpelling(new_path), is_replacing));
  co_return operation.status;
}

Task<> Client::Echo() {
  Operation operation = StartOperation(OperationKind::kEcho, kNoPath);
  RecordOperation(operation, co_await session_->Echo());
}

Task<bool> Client::Commit(std::string key, std::optional<std::string> expected_value,
                          std::string value) {
  Operation operation = StartOperation(OperationKind::kCommit, kNoPath);
  proto::Request request;
  proto::DatabaseCommitRequest& commit = *request.mutable_admin()->mutable_database_commit();
  commit.set_transaction_id(platform::GenerateRandomBytes(16));
  commit.set_database(kDatabase);
  if (expected_value) {
    proto::DatabaseCommitRequest::Comparison& comparison = *commit.add_comparisons();
    comparison.set_key(key);
    comparison.set_value(std::move(*expected_value));
  }
  proto::DatabaseEntry& put = *commit.add_puts();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
  const proto::Response response =
      co_await client::Call(*session_->GetNativeSession(), std::move(request));
  EndOperation(operation, static_cast<Status>(response.status()));
  operation.has_wrong_content = operation.status == Status::kCompareFailed;
  context_.history.Append(operation);
  co_return operation.IsSuccess();
}

Task<> Client::Get(std::string key, absl::FunctionRef<bool(const std::string&)> is_expected_value) {
  Operation operation = StartOperation(OperationKind::kGet, kNoPath);
  proto::Request request;
  proto::DatabaseGetRequest& get = *request.mutable_admin()->mutable_database_get();
  get.set_database(kDatabase);
  get.set_key(std::move(key));
  const proto::Response response =
      co_await client::Call(*session_->GetNativeSession(), std::move(request));
  EndOperation(operation, static_cast<Status>(response.status()));
  operation.has_wrong_content =
      operation.IsSuccess() && !is_expected_value(response.admin().database_get().value());
  context_.history.Append(operation);
}

Operation Client::StartOperation(OperationKind kind, PathId path) {
  const Timestamp now = Clock::now();
  return {.scheduled_time = std::exchange(scheduled_time_, std::nullopt).value_or(now),
          .send_time = now,
          .client = index_,
          .session = GetSession(),
          .path = path,
          .kind = kind};
}

Operation Client::StartOperation(OperationKind kind, Handle handle, Range range) {
  Operation operation = StartOperation(kind, handle.path);
  operation.handle = handle.open;
  operation.range = range;
  return operation;
}

void Client::EndOperation(Operation& operation, Status status) {
  operation.end_time = Clock::now();
  if (!operation.was_queued) operation.answer_time = operation.end_time;
  operation.status = status;
  // The native client may have repeated the request in a new session. SMB's never does.
  if (!operation.IsError() && session_->GetNativeSession()) operation.session = GetSession();
}

void Client::RecordOperation(Operation& operation, Status status) {
  EndOperation(operation, status);
  context_.history.Append(operation);
}

Operation Client::MakeFinishedEntry(OperationKind kind, Timestamp scheduled_time) const {
  const Timestamp now = Clock::now();
  return {.scheduled_time = scheduled_time,
          .send_time = now,
          .answer_time = now,
          .end_time = now,
          .client = index_,
          .session = GetSession(),
          .path = kNoPath,
          .kind = kind};
}

void Client::RecordRead(Operation operation, std::string_view data) {
  operation.byte_count = static_cast<std::uint32_t>(data.size());
  operation.fill_byte = data.empty() ? 0 : data.front();
  operation.has_extents = !HasEqualBytes(data);
  context_.history.Append(operation);
  if (!operation.has_extents) return;

  operation.kind = OperationKind::kReadExtent;
  for (std::size_t count = 0; !data.empty() && count < kMaxExtentCount; ++count) {
    operation.fill_byte = data.front();
    operation.range.length = std::min(data.find_first_not_of(data.front()), data.size());
    context_.history.Append(operation);
    operation.range.offset += operation.range.length;
    data.remove_prefix(operation.range.length);
  }
}

std::string Client::GetSpelling(Path path) const {
  std::string spelling =
      path.spelling.empty() ? context_.data_set.GetPath(path.id) : std::string(path.spelling);
  if (path.is_upper_case) absl::AsciiStrToUpper(&spelling);
  return spelling;
}

}  // namespace godwit::bench
