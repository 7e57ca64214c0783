#include "client/file.h"

#include <algorithm>
#include <list>

#include "client/request_properties.h"

namespace godwit::client {
namespace {

constexpr std::size_t kPipelineDepth = 4;
// A read's `length` can be far beyond the end of the file. Unused capacity is not resident.
constexpr std::uint64_t kMaxReservedSize = 256 << 20;

std::uint32_t ToTimeoutMs(Duration timeout) {
  if (timeout == kWaitForever) return kInfiniteTimeoutMs;
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(timeout).count(), 0, kInfiniteTimeoutMs - 1));
}

struct PendingWrite {
  std::string buffer;
  std::optional<Call> call;
};

}  // namespace

File::File(Session& session, std::uint32_t epoch, proto::OpenResponse open_response)
    : session_(&session),
      handle_{open_response.handle_id(), epoch},
      open_response_(std::move(open_response)) {}

Task<Result<std::string, Error>> File::Read(std::uint64_t offset, std::uint64_t length) const {
  std::string data;
  const auto result = co_await ReadChunks(offset, length, [&](std::string chunk) {
    if (data.empty()) {
      data = std::move(chunk);
    } else {
      if (data.size() == kMaxTransferSize) data.reserve(std::min(length, kMaxReservedSize));
      data += chunk;
    }
    return Result<void, Error>();
  });
  co_return result.map([&] { return std::move(data); });
}

Task<Result<void, Error>> File::Write(std::uint64_t offset, std::string_view data) const {
  return WriteChunks(offset, [data](std::string& /*buffer*/) mutable {
    const std::string_view chunk = data.substr(0, kMaxTransferSize);
    data.remove_prefix(chunk.size());
    return chunk;
  });
}

Task<Result<void, Error>> File::ReadChunks(std::uint64_t offset, std::uint64_t length,
                                           ChunkConsumer consumer) const {
  std::list<Call> reads;
  do {
    // An empty transfer has one request, to check the handle.
    while (reads.empty() || (length > 0 && reads.size() < kPipelineDepth)) {
      const auto chunk_size = static_cast<std::uint32_t>(std::min(length, kMaxTransferSize));
      proto::Request request;
      request.mutable_read()->set_handle_id(handle_.id);
      request.mutable_read()->set_offset(offset);
      request.mutable_read()->set_length(chunk_size);
      reads.emplace_back(*session_, std::move(request), CallOptions{.handle = handle_});
      offset += chunk_size;
      length -= chunk_size;
    }
    proto::Response response = co_await reads.front();
    reads.pop_front();
    if (response.status() == ToInteger(Status::kEndOfFile)) break;
    const bool is_last_chunk = response.data().size() < kMaxTransferSize;
    const auto result = CheckResponse(response).and_then(
        [&] { return consumer(std::move(*response.mutable_data())); });
    if (!result || is_last_chunk) co_return result;
  } while (length > 0 || !reads.empty());
  co_return {};
}

Task<Result<void, Error>> File::WriteChunks(std::uint64_t offset, ChunkProducer producer) const {
  std::list<PendingWrite> writes;
  Result<void, Error> result;
  while (result) {
    PendingWrite& write = writes.emplace_back();
    const auto chunk = producer(write.buffer);
    if (!chunk) result = Fail(chunk.error());
    // An empty transfer has one request, to check the handle.
    if (!chunk || (chunk->empty() && writes.size() > 1)) {
      writes.pop_back();
      break;
    }
    proto::Request request;
    request.mutable_write()->set_handle_id(handle_.id);
    request.mutable_write()->set_offset(offset);
    write.call.emplace(*session_, std::move(request),
                       CallOptions{.handle = handle_, .data = *chunk});
    if (chunk->empty()) break;
    offset += chunk->size();
    if (writes.size() < kPipelineDepth) continue;
    result = CheckResponse(co_await *writes.front().call);
    writes.pop_front();
  }
  // Also after a failure, so that no write lands after the caller has seen the result.
  for (PendingWrite& write : writes) {
    const proto::Response response = co_await *write.call;
    if (result) result = CheckResponse(response);
  }
  co_return result;
}

Task<Result<void, Error>> File::Flush() const {
  proto::Request request;
  request.mutable_flush()->set_handle_id(handle_.id);
  return SendRequest(std::move(request));
}

Task<LockResult> File::Lock(LockOptions options) const {
  co_return GetLockResult(co_await StartLock(std::move(options)));
}

Call File::StartLock(LockOptions options) const {
  proto::Request request;
  proto::LockRequest& lock = *request.mutable_lock();
  lock.set_handle_id(handle_.id);
  lock.set_timeout_ms(ToTimeoutMs(options.timeout));
  proto::LockRequest::Range& range = *lock.add_ranges();
  range.set_offset(options.offset);
  range.set_length(options.length);
  range.set_is_exclusive(options.is_exclusive);
  return Call(*session_, std::move(request),
              {.handle = handle_, .queued_handler = std::move(options.queued_handler)});
}

Task<Result<void, Error>> File::Unlock(std::uint64_t offset, std::uint64_t length) const {
  proto::Request request;
  request.mutable_unlock()->set_handle_id(handle_.id);
  proto::UnlockRequest::Range& range = *request.mutable_unlock()->add_ranges();
  range.set_offset(offset);
  range.set_length(length);
  return SendRequest(std::move(request));
}

Task<Result<Time, Error>> File::ConfirmLease() const {
  const Time send_time = session_->GetLoop().GetTime();
  proto::Request request;
  request.mutable_echo()->set_relies_on_lease(true);
  request.mutable_echo()->set_handle_id(handle_.id);
  request.mutable_echo()->set_send_time_ns(send_time.time_since_epoch().count());
  const auto response = co_await Call(*session_, std::move(request), {.handle = handle_});
  if (is_closed_ && !IsLost()) co_return Fail(Error{Status::kFileClosed});
  co_return CheckResponse(response).map(
      [&] { return send_time + response.echo().lease_remaining_ms() * 1ms; });
}

Task<Result<proto::QueryInfoResponse, Error>> File::QueryInfo() const {
  proto::Request request;
  request.mutable_query_info()->set_handle_id(handle_.id);
  auto response = co_await Call(*session_, std::move(request), {.handle = handle_});
  co_return CheckResponse(response).map([&] { return std::move(*response.mutable_query_info()); });
}

Task<Result<void, Error>> File::SetInfo(proto::SetInfoRequest changes) const {
  proto::Request request;
  changes.set_handle_id(handle_.id);
  *request.mutable_set_info() = std::move(changes);
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> File::Rename(std::string new_path, bool should_replace) const {
  proto::Request request;
  request.mutable_rename()->set_handle_id(handle_.id);
  request.mutable_rename()->set_new_path(std::move(new_path));
  request.mutable_rename()->set_replace(should_replace);
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> File::Publish(std::string new_path) const {
  proto::Request request;
  request.mutable_rename()->set_handle_id(handle_.id);
  request.mutable_rename()->set_new_path(std::move(new_path));
  request.mutable_rename()->set_replace(true);
  request.mutable_rename()->set_publish(true);
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> File::Close() const {
  is_closed_ = true;
  proto::Request request;
  request.mutable_close()->set_handle_id(handle_.id);
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> File::SendRequest(proto::Request request) const {
  co_return CheckResponse(co_await Call(*session_, std::move(request), {.handle = handle_}));
}

LockResult GetLockResult(const proto::Response& response) {
  const proto::FencingToken& token = response.lock().fencing_token();
  return CheckResponse(response).map([&]() -> std::optional<Version> {
    if (!response.lock().has_fencing_token()) return std::nullopt;
    return Version{Generation{token.generation()}, SequenceNumber{token.sequence_number()}};
  });
}

}  // namespace godwit::client
