#include "bench/driver/client.h"

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "bench/driver/workers.h"
#include "godwit/proto/client.pb.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

constexpr char kDatabase[] = "godwit-bench";
constexpr PathId kNoPath = UINT32_MAX;
// Limits the history that a file with arbitrary content can cause.
constexpr std::size_t kMaxExtentCount = 64;

void EncodeOpenMode(OpenMode mode, proto::OpenRequest& request) {
  constexpr std::array kDispositions = {proto::OpenRequest::OPEN, proto::OpenRequest::CREATE,
                                        proto::OpenRequest::OPEN_IF,
                                        proto::OpenRequest::OVERWRITE_IF};
  request.set_access((mode.access & kReadWriteAccess) |
                     ((mode.access & kDeleteAccess) != 0 ? proto::ACCESS_RIGHT_DELETE : 0));
  request.set_share_access(mode.share);
  request.set_disposition(kDispositions[ToInteger(mode.disposition)]);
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
  scheduled_time_ = std::max(time, wait_end_time_);
  return SleepUntil(time);
}

Task<Handle> Client::Open(Path path, OpenMode mode) {
  Operation operation = StartOperation(OperationKind::kOpen, path.id);
  operation.mode = mode;
  proto::Request request;
  request.mutable_open()->set_tree_id(session_->GetTreeId(kShareName));
  request.mutable_open()->set_path(GetSpelling(path));
  EncodeOpenMode(mode, *request.mutable_open());
  const proto::Response response = co_await client::Call(*session_, std::move(request));
  const std::uint32_t first_session = operation.session;
  EndOperation(operation, response);
  if (operation.session != first_session && mode.disposition == Disposition::kOpenIf) {
    // The attempt in the lost session may have created the file.
    context_.history[context_.history.Append(operation)].status = Status::kSessionLost;
  }
  operation.was_created = response.open().action() == proto::OpenResponse::CREATED;
  const OperationIndex index = context_.history.Append(operation);
  co_return Handle{{response.open().handle_id(), session_->GetEpoch()}, index, path.id};
}

Task<Handle> Client::OpenOrExit(PathId path, OpenMode mode) {
  const Handle handle = co_await Open(path, mode);
  if (!IsOpen(handle)) {
    ExitWithError(fmt::format("cannot open {:?}: {}", GetSpelling(path),
                              GetStatusName(context_.history[handle.open].status)));
  }
  co_return handle;
}

Task<> Client::Close(Handle handle) {
  if (!IsOpen(handle)) co_return;
  Operation operation = StartOperation(OperationKind::kClose, handle);
  proto::Request request;
  request.mutable_close()->set_handle_id(handle.remote.id);
  EndOperation(operation, co_await client::Call(*session_, std::move(request), {handle.remote}));
  context_.history.Append(operation);
}

Task<bool> Client::Lock(Handle handle, Range range, bool is_exclusive, std::uint32_t timeout_ms) {
  if (!IsOpen(handle)) co_return false;
  Operation operation = StartOperation(OperationKind::kLock, handle, range);
  operation.is_exclusive = is_exclusive;
  operation.timeout_ms = timeout_ms;
  proto::Request request;
  request.mutable_lock()->set_handle_id(handle.remote.id);
  request.mutable_lock()->set_timeout_ms(timeout_ms);
  proto::LockRequest::Range& lock = *request.mutable_lock()->add_ranges();
  lock.set_offset(range.offset);
  lock.set_length(range.length);
  lock.set_is_exclusive(is_exclusive);
  const auto handle_queued = [&operation] {
    operation.answer_time = Clock::now();
    operation.was_queued = true;
  };
  EndOperation(operation,
               co_await client::Call(*session_, std::move(request),
                                     {.handle = handle.remote, .queued_handler = handle_queued}));
  if (operation.was_queued) wait_end_time_ = operation.end_time;
  context_.history.Append(operation);
  co_return operation.IsSuccess();
}

Task<> Client::Unlock(Handle handle, Range range) {
  if (!IsOpen(handle)) co_return;
  Operation operation = StartOperation(OperationKind::kUnlock, handle, range);
  proto::Request request;
  request.mutable_unlock()->set_handle_id(handle.remote.id);
  proto::UnlockRequest::Range& lock = *request.mutable_unlock()->add_ranges();
  lock.set_offset(range.offset);
  lock.set_length(range.length);
  EndOperation(operation, co_await client::Call(*session_, std::move(request), {handle.remote}));
  context_.history.Append(operation);
}

Task<> Client::Read(Handle handle, Range range) {
  while (IsOpen(handle)) {
    Operation operation = StartOperation(OperationKind::kRead, handle, TakeChunk(range));
    proto::Request request;
    request.mutable_read()->set_handle_id(handle.remote.id);
    request.mutable_read()->set_offset(operation.range.offset);
    request.mutable_read()->set_length(static_cast<std::uint32_t>(operation.range.length));
    const proto::Response response =
        co_await client::Call(*session_, std::move(request), {handle.remote});
    EndOperation(operation, response);
    RecordRead(operation, response.data());
    if (range.length == 0 || !operation.IsSuccess()) break;
  }
}

Task<> Client::Write(Handle handle, Range range) {
  while (IsOpen(handle)) {
    Operation operation = StartOperation(OperationKind::kWrite, handle, TakeChunk(range));
    operation.fill_byte = MakeFillByte(index_ * 101 + ++write_count_);
    proto::Request request;
    request.mutable_write()->set_handle_id(handle.remote.id);
    request.mutable_write()->set_offset(operation.range.offset);
    const std::string data(operation.range.length, static_cast<char>(operation.fill_byte));
    EndOperation(operation,
                 co_await client::Call(*session_, std::move(request), {handle.remote, data}));
    if (operation.IsSuccess()) {
      operation.byte_count = static_cast<std::uint32_t>(operation.range.length);
    }
    context_.history.Append(operation);
    if (range.length == 0 || !operation.IsSuccess()) break;
  }
}

Task<> Client::Stat(Path path, std::optional<std::uint64_t> expected_size) {
  Operation operation = StartOperation(OperationKind::kStat, path.id);
  proto::Request request;
  request.mutable_stat()->set_tree_id(session_->GetTreeId(kShareName));
  request.mutable_stat()->set_path(GetSpelling(path));
  const proto::Response response = co_await client::Call(*session_, std::move(request));
  EndOperation(operation, response);
  operation.has_wrong_content =
      operation.IsSuccess() && expected_size && response.stat().size() != *expected_size;
  context_.history.Append(operation);
}

Task<> Client::List(Path path, std::optional<ExpectedNames> expected_names) {
  Operation operation = StartOperation(OperationKind::kList, path.id);
  std::size_t match_count = 0;
  proto::Response response;
  do {
    proto::Request request;
    request.mutable_list()->set_tree_id(session_->GetTreeId(kShareName));
    request.mutable_list()->set_path(GetSpelling(path));
    request.mutable_list()->set_cursor(response.list().next_cursor());
    response = co_await client::Call(*session_, std::move(request));
    match_count += std::ranges::count_if(response.list().entries(), [&](const auto& entry) {
      return expected_names && entry.name().ends_with(expected_names->suffix);
    });
  } while (!response.list().next_cursor().empty());
  EndOperation(operation, response);
  operation.has_wrong_content =
      operation.IsSuccess() && expected_names && match_count != expected_names->count;
  context_.history.Append(operation);
}

Task<> Client::Delete(Path path) {
  Operation operation = StartOperation(OperationKind::kDelete, path.id);
  proto::Request request;
  request.mutable_remove()->set_tree_id(session_->GetTreeId(kShareName));
  request.mutable_remove()->set_path(GetSpelling(path));
  EndOperation(operation, co_await client::Call(*session_, std::move(request)));
  context_.history.Append(operation);
}

Task<> Client::Rename(Path path, Path new_path, bool is_replacing) {
  Operation operation = StartOperation(OperationKind::kRename, path.id);
  operation.new_path = new_path.id;
  operation.is_replacing = is_replacing;
  proto::Request request;
  request.mutable_rename()->set_tree_id(session_->GetTreeId(kShareName));
  request.mutable_rename()->set_path(GetSpelling(path));
  request.mutable_rename()->set_new_path(GetSpelling(new_path));
  request.mutable_rename()->set_replace(is_replacing);
  EndOperation(operation, co_await client::Call(*session_, std::move(request)));
  context_.history.Append(operation);
}

Task<> Client::Echo() {
  const auto scheduled_time = std::exchange(scheduled_time_, std::nullopt);
  Operation operation = StartOperation(OperationKind::kEcho, kNoPath);
  scheduled_time_ = scheduled_time;
  proto::Request request;
  request.mutable_echo();
  EndOperation(operation, co_await client::Call(*session_, std::move(request)));
  context_.history.Append(operation);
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
  EndOperation(operation, co_await client::Call(*session_, std::move(request)));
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
  const proto::Response response = co_await client::Call(*session_, std::move(request));
  EndOperation(operation, response);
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

void Client::EndOperation(Operation& operation, const proto::Response& response) {
  operation.end_time = Clock::now();
  if (!operation.was_queued) operation.answer_time = operation.end_time;
  operation.status = static_cast<Status>(response.status());
  // The library may have repeated the request in a new session.
  if (!operation.IsError()) operation.session = GetSession();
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
  return path.spelling.empty() ? context_.data_set.GetPath(path.id) : std::string(path.spelling);
}

}  // namespace godwit::bench
