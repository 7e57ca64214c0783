// READ, WRITE, FLUSH and LOCK.

#include <boost/container/small_vector.hpp>

#include "files/handles/handle.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/commands/file_controls.h"
#include "frontend/smb/linux_client/linux_handles.h"
#include "frontend/smb/linux_client/linux_writes.h"
#include "records/leases/lease_table.h"

namespace godwit::frontend::smb {
namespace {

constexpr Duration kDrainPollInterval = 50ms;

// MS-SMB2 3.3.5.14.
sessions::LockSequence ParseLockSequence(const Exchange& exchange, const LockRequest& request) {
  constexpr std::uint32_t kMaxIndex = 64;
  const std::uint32_t index = request.sequence >> 4;
  if (exchange.connection.GetNegotiation().GetDialect() == Dialect::kSmb202 || index > kMaxIndex) {
    return {};
  }
  return {index, request.sequence & 0xF};
}

Task<Status> ChangeLocks(Exchange& exchange, LockRequest request, sessions::LockSequence sequence) {
  boost::container::small_vector<files::LockElement, 1> elements;
  for (std::size_t index = 0; index < request.element_count; ++index) {
    const auto element = ReadStructure<LockRequestElement>(
        exchange.message, kPayloadOffset<LockRequest> + index * sizeof(LockRequestElement));
    if (!element) co_return Status::kInvalidParameter;
    elements.push_back({{element->offset, element->length}, element->flags});
  }
  // An unlock follows the handle's earlier changes, and a later lock must not overtake it.
  co_await WaitForCopies(exchange, locking::MakeUnboundedRange(0));
  const bool is_from_linux = exchange.IsFromLinux();
  if (is_from_linux) co_await BeginLockChange(exchange);
  if (is_from_linux &&
      HasAppliedLocks(exchange, request.file_id, {elements.data(), elements.size()})) {
    co_await exchange.GetCoreSession().GetLeaseConfirmer().Confirm();
    co_await EndLockChange(exchange, Status::kSuccess);
    AppendStructure(exchange.output, EmptyBody{});
    co_return Status::kSuccess;
  }
  ServerContext& server = exchange.connection.GetServer();
  const sessions::RequestId request_id =
      exchange.connection.GetRequestId(exchange.header.message_id);
  // Such a request has its queue position, and any cancellation, from another node.
  const bool is_imported = exchange.GetCoreSession().GetLocks().HasImportedRequest(request_id);
  if (is_imported) exchange.send_interim_response();
  while (!is_imported && server.sessions.GetDrainer().ShouldDelayLock(exchange.GetCoreSession(),
                                                                      *exchange.chain.handle_id)) {
    co_await SleepFor(server.environment.scheduler, kDrainPollInterval);
  }
  constexpr std::uint32_t kNonBlockingFlags =
      files::LockElement::kUnlock | files::LockElement::kFailImmediately;
  std::optional<sessions::WaitOptions> wait_options;
  const bool is_blocking =
      elements.size() == 1 && (elements.front().flags & kNonBlockingFlags) == 0;
  const bool is_cancelled =
      is_blocking && !is_imported && exchange.connection.IsCancelled(exchange.header.message_id);
  if (is_cancelled) {
    elements.front().flags |= files::LockElement::kFailImmediately;
  } else if (is_blocking) {
    wait_options = {.request_id = request_id, .on_queued = exchange.send_interim_response};
  }
  const auto version = co_await exchange.GetCoreSession().GetLocks().ChangeLocks(
      *exchange.chain.handle_id, {elements.data(), elements.size()}, std::move(wait_options),
      sequence);
  if (is_cancelled && version == Fail(Status::kLockNotGranted)) co_return Status::kCancelled;
  if (is_from_linux) co_await EndLockChange(exchange, version ? Status::kSuccess : version.error());
  if (!version) co_return version.error();
  exchange.has_grant = true;
  AppendStructure(exchange.output, EmptyBody{});
  co_return Status::kSuccess;
}

// Executes the request unless it repeats one of another channel.
Task<Status> ChangeLocksOnce(Exchange& exchange, LockRequest request,
                             sessions::LockSequence sequence) {
  OpenState& open = *exchange.FindOpen();
  if (!open.lock_sequences) open.lock_sequences = std::make_shared<LockSequences>();
  // A durable handle can leave its session, with this state, before the request ends.
  const std::shared_ptr<LockSequences> sequences = open.lock_sequences;
  const LockSequences::State state = sequences->BeginRequest(sequence);
  if (state == LockSequences::State::kInProgress) co_return Status::kRetry;
  if (state == LockSequences::State::kSucceeded) {
    co_await exchange.GetCoreSession().GetLeaseConfirmer().Confirm();
    AppendStructure(exchange.output, EmptyBody{});
    co_return Status::kSuccess;
  }
  const Status status = co_await ChangeLocks(exchange, request, sequence);
  sequences->EndRequest(sequence, status == Status::kSuccess);
  co_return status;
}

}  // namespace

using files::FileService;

std::optional<CachedWrites::Write> TrackCachedWrite(const Exchange& exchange) {
  const sessions::HandleId handle_id = *exchange.chain.handle_id;
  const files::Handle* handle = exchange.GetCoreSession().GetHandles().Find(handle_id);
  const records::LeaseEntry* entry = handle != nullptr ? GetDataClaim(*handle).lease : nullptr;
  if (entry == nullptr || !entry->lease.MayHaveCachedWrites()) return std::nullopt;
  return std::optional<CachedWrites::Write>(
      std::in_place, exchange.connection.GetServer().cached_writes,
      CachedWrites::GetOwner(entry->lease.GetState(), handle_id));
}

Task<Status> ExecuteRead(Exchange& exchange, ReadRequest request) {
  if (!exchange.IsPayloadSizeValid(request.length)) co_return Status::kInvalidParameter;
  // A store to a mapped page writes all of it back, and Linux discards that page only at a break.
  if (exchange.IsFromLinux() && request.offset % kLinuxPageSize == 0)
    co_await exchange.GetCoreSession().GetClientCaches().WatchChanges(*exchange.chain.handle_id);
  Buffer& output = exchange.output;
  const std::size_t body_offset = output.size();
  const std::size_t data_offset = body_offset + sizeof(ReadResponse);
  output.resize(data_offset + request.length);
  const auto byte_count = co_await exchange.CallOnHandle(
      &FileService::Read, request.offset,
      std::span(output.data() + data_offset, request.length.value()));
  if (!byte_count) co_return byte_count.error();
  if (*byte_count < request.minimum_count) co_return Status::kEndOfFile;
  if (OpenState* open = exchange.FindOpen()) open->position = request.offset + *byte_count;
  output.resize(data_offset + *byte_count);
  StoreStructure(output, body_offset,
                 ReadResponse{.data = {kPayloadOffset<ReadResponse>, ToLe32(*byte_count)}});
  co_return Status::kSuccess;
}

Task<Status> ExecuteWrite(Exchange& exchange, WriteRequest request) {
  const auto data = request.data.ReadFrom(exchange.message);
  if (!data || !exchange.IsPayloadSizeValid(data->size())) co_return Status::kInvalidParameter;
  const auto cached_write = TrackCachedWrite(exchange);
  co_await WaitForCopies(exchange, {request.offset, data->size()});
  if (RepeatsPartialWrite(exchange, request.offset, *data) &&
      co_await ErasesRestOfPage(exchange, request.offset, *data)) {
    co_return Status::kUnexpectedIoError;
  }
  const Status status = co_await exchange.CallOnHandle(&FileService::Write, request.offset, *data);
  if (status != Status::kSuccess) co_return status;
  if (OpenState* open = exchange.FindOpen()) open->position = request.offset + data->size();
  AppendStructure(exchange.output, WriteResponse{.byte_count = request.data.size});
  if ((request.flags & WriteRequest::kWriteThrough) == 0) co_return Status::kSuccess;
  co_return co_await exchange.CallOnHandle(&FileService::Flush);
}

Task<Status> ExecuteFlush(Exchange& exchange, FlushRequest /*request*/) {
  AppendStructure(exchange.output, EmptyBody{});
  return exchange.CallOnHandle(&FileService::Flush);
}

Task<Status> ExecuteLock(Exchange& exchange, LockRequest request) {
  const sessions::LockSequence sequence = ParseLockSequence(exchange, request);
  const bool can_be_replayed = sequence.index != 0 &&
                               exchange.connection.GetNegotiation().HasMultichannel() &&
                               exchange.FindOpen() != nullptr;
  return can_be_replayed ? ChangeLocksOnce(exchange, request, sequence)
                         : ChangeLocks(exchange, request, sequence);
}

}  // namespace godwit::frontend::smb
