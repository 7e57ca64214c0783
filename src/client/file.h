#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/session.h"

namespace godwit::client {

inline constexpr Duration kWaitForever = Duration::max();

struct LockOptions {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  bool is_exclusive = true;
  Duration timeout{};       // Zero does not wait. A conflict or a timeout gives kLockNotGranted.
  Callback queued_handler;  // See CallOptions.
};

// A grant has a fencing token if its file was opened with OpenOptions::fencing_tokens.
using LockResult = Result<std::optional<Version>, Error>;

// An open file or directory, from Share::Open. It stays open until Close or the end of the session.
// Once it is lost, every operation fails with kSessionLost. client.proto describes the operations.
class File {
 public:
  File(Session& session, std::uint32_t epoch, proto::OpenResponse open_response);

  Session& GetSession() const { return *session_; }
  Handle GetHandle() const { return handle_; }
  bool IsLost() const { return handle_.epoch != session_->GetEpoch(); }
  // The action, attributes and fencing token at the time of the open.
  const proto::OpenResponse& GetOpenResponse() const { return open_response_; }

  // Both take any size, and pipeline requests of kMaxTransferSize, each of which obeys locks by
  // itself. A read is shorter than `length` only at the end of the file.
  Task<Result<std::string, Error>> Read(std::uint64_t offset, std::uint64_t length) const;
  Task<Result<void, Error>> Write(std::uint64_t offset, std::string_view data) const;

  // The same in bounded memory. The consumer gets the chunks in order. The producer returns up to
  // kMaxTransferSize bytes, which it may store in `buffer`, and none at the end.
  using ChunkConsumer = Function<Result<void, Error>(std::string chunk)>;
  using ChunkProducer = Function<Result<std::string_view, Error>(std::string& buffer)>;
  Task<Result<void, Error>> ReadChunks(std::uint64_t offset, std::uint64_t length,
                                       ChunkConsumer consumer) const;
  Task<Result<void, Error>> WriteChunks(std::uint64_t offset, ChunkProducer producer) const;

  Task<Result<void, Error>> Flush() const;

  Task<LockResult> Lock(LockOptions options) const;
  // The same as a Call, which can be cancelled. Pass its response to GetLockResult.
  Call StartLock(LockOptions options) const;
  Task<Result<void, Error>> Unlock(std::uint64_t offset, std::uint64_t length) const;

  // Returns a time until which the handle and its locks are valid. See
  // EchoRequest.relies_on_lease for its cost.
  Task<Result<Time, Error>> ConfirmLease() const;

  Task<Result<proto::QueryInfoResponse, Error>> QueryInfo() const;
  Task<Result<void, Error>> SetInfo(proto::SetInfoRequest changes) const;
  Task<Result<void, Error>> Rename(std::string new_path, bool should_replace = false) const;
  // For a file that was opened with OpenOptions::temporary: keeps it under `new_path`, where it
  // replaces a file that is not open.
  Task<Result<void, Error>> Publish(std::string new_path) const;
  // Success confirms that the written data is saved.
  Task<Result<void, Error>> Close() const;

 private:
  Task<Result<void, Error>> SendRequest(proto::Request request) const;

  Session* session_;
  Handle handle_;
  proto::OpenResponse open_response_;
  mutable bool is_closed_ = false;
};

LockResult GetLockResult(const proto::Response& response);

}  // namespace godwit::client
