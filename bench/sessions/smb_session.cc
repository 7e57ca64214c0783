#include "bench/sessions/smb_session.h"

#include <algorithm>
#include <array>
#include <bit>

#include <absl/container/btree_map.h>
#include <absl/strings/ascii.h>

#include "access/access_mask.h"
#include "file_store/types.h"
#include "frontend/smb/wire/information_classes.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

using Rights = access::AccessMask;
using files::LockElement;
using smb::Command;
using smb::GetBytes;
using smb::kPayloadOffset;
using smb::Le16;
using smb::Le32;
using smb::ToLe16;
using smb::ToLe32;

constexpr std::uint32_t kCreatedAction = 2;

// FileIdBothDirectoryInformation (MS-FSCC 2.4.17), in the buffer size that Windows uses.
constexpr std::uint8_t kListingClass = 37;
constexpr std::uint32_t kListingSize = 64 << 10;
struct DirectoryEntry {
  Le32 next_offset;
  std::array<char, 56> attributes;
  Le32 name_size;
  std::array<char, 40> short_name_and_file_id;
};

// A create context without data (MS-SMB2 2.2.13.2).
struct CreateContext {
  Le32 next_offset;
  Le16 name_offset = 16;
  Le16 name_size = 4;
  Le16 reserved;
  Le16 data_offset;
  Le32 data_size;
  std::array<char, 8> padded_name;
};

// Windows asks for the maximal access and the file's ID in every open.
struct CreateContexts {
  CreateContext maximal_access{.next_offset = sizeof(CreateContext), .padded_name = {"MxAc"}};
  CreateContext file_id{.padded_name = {"QFid"}};
};

// It precedes CreateContexts.
struct LeaseRequest {
  static constexpr std::uint32_t kReadWriteHandleCaching = 7;

  CreateContext context{.next_offset = sizeof(LeaseRequest),
                        .data_offset = sizeof(CreateContext),
                        .data_size = sizeof(smb::LeaseContext),
                        .padded_name = {"RqLs"}};
  smb::LeaseContext lease{.state = kReadWriteHandleCaching};
  Le32 padding;
};

// MS-SMB2 2.2.13.2.11. It precedes LeaseRequest.
struct DurabilityRequest {
  CreateContext context{.next_offset = sizeof(DurabilityRequest),
                        .data_offset = sizeof(CreateContext),
                        .data_size = sizeof(DurabilityRequest) - sizeof(CreateContext),
                        .padded_name = {"DH2Q"}};
  Le32 timeout_ms;  // Zero selects the server's default.
  Le32 flags = 2;   // Persistent, if the share is continuously available.
  smb::Le64 reserved;
  smb::Guid create_guid;
};

// MS-SMB2 2.2.13.2.12. It replaces DurabilityRequest.
struct ReconnectionRequest {
  CreateContext context{.next_offset = sizeof(ReconnectionRequest),
                        .data_offset = sizeof(CreateContext),
                        .data_size = sizeof(smb::FileId) + sizeof(smb::Guid) + sizeof(Le32),
                        .padded_name = {"DH2C"}};
  smb::FileId file_id;
  smb::Guid create_guid;
  Le32 flags;
  Le32 padding;
};

struct CachingRequest {
  std::optional<smb::Guid> lease_key;
  std::optional<smb::Guid> create_guid;    // Of a durable handle.
  std::optional<smb::FileId> previous_id;  // Of that handle, to reclaim it.
};

smb::Guid MakeGuid(std::uint64_t first_word, std::uint64_t second_word) {
  return std::bit_cast<smb::Guid>(std::array{first_word, second_word});
}

// Windows uses one key for all of a client's opens of a file. `salt` selects another one.
smb::Guid MakeLeaseKey(const std::string& path, std::uint64_t salt) {
  return MakeGuid(std::hash<std::string>()(absl::AsciiStrToUpper(path)), salt);
}

std::string EncodeCreateContexts(const CachingRequest& caching) {
  std::string bytes;
  if (caching.previous_id) {
    smb::AppendStructure(bytes, ReconnectionRequest{.file_id = *caching.previous_id,
                                                    .create_guid = caching.create_guid.value()});
  } else if (caching.create_guid) {
    smb::AppendStructure(bytes, DurabilityRequest{.create_guid = *caching.create_guid});
  }
  if (caching.lease_key) {
    LeaseRequest lease_request;
    lease_request.lease.key = *caching.lease_key;
    smb::AppendStructure(bytes, lease_request);
  }
  smb::AppendStructure(bytes, CreateContexts{});
  return bytes;
}

bool HasCreateContext(const SmbResponse& response, std::string_view name) {
  std::string_view contexts =
      response.GetBody<smb::CreateResponse>().contexts.ReadFrom(response.message).value();
  while (const auto context = smb::ReadStructure<CreateContext>(contexts)) {
    if (contexts.substr(context->name_offset, context->name_size) == name) return true;
    if (context->next_offset == 0) break;
    contexts = contexts.substr(context->next_offset);
  }
  return false;
}

std::string EncodePath(std::string path) {
  std::ranges::replace(path, '/', '\\');
  return smb::EncodeUtf16(path);
}

Rights ConvertAccess(AccessMask access) {
  Rights rights = Rights::kReadAttributes;
  if ((access & kReadAccess) != 0) rights |= Rights::kFileRead;
  if ((access & kWriteAccess) != 0) rights |= Rights::kFileWrite;
  if ((access & kDeleteAccess) != 0) rights |= Rights::kDelete;
  return rights;
}

SmbCompound MakeCreate(std::string path, OpenMode mode, std::uint32_t options = 0,
                       const CachingRequest& caching = {}) {
  static constexpr std::array kDispositions = {
      files::Disposition::kOpen, files::Disposition::kCreate, files::Disposition::kOpenIf,
      files::Disposition::kOverwriteIf};
  constexpr std::uint32_t kImpersonation = 2;
  constexpr std::uint16_t kPathOffset = kPayloadOffset<smb::CreateRequest>;
  std::string payload = EncodePath(std::move(path));
  const std::string contexts = EncodeCreateContexts(caching);
  const smb::CreateRequest request{
      .oplock_level =
          ToInteger(caching.lease_key ? smb::OplockLevel::kLease : smb::OplockLevel::kNone),
      .impersonation_level = kImpersonation,
      .access = ToInteger(ConvertAccess(mode.access)),
      .share_access = mode.share,
      .disposition = ToInteger(kDispositions[ToInteger(mode.disposition)]),
      .options = options,
      .path = {kPathOffset, ToLe16(payload.size())},
      .contexts = {ToLe32(kPathOffset + smb::AlignTo8(payload.size())), ToLe32(contexts.size())}};
  smb::PadTo8(payload);
  return {Command::kCreate, request, payload.append(contexts)};
}

SmbCompound MakeLock(smb::FileId file_id, Range range, std::uint32_t flags) {
  return {Command::kLock, smb::LockRequest{.element_count = 1, .file_id = file_id},
          GetBytes(smb::LockRequestElement{range.offset, range.length, flags})};
}

void AddListingRequest(SmbCompound& compound, smb::FileId file_id) {
  const std::string pattern = smb::EncodeUtf16("*");
  const smb::QueryDirectoryRequest request{
      .info_class = kListingClass,
      .file_id = file_id,
      .pattern = {kPayloadOffset<smb::QueryDirectoryRequest>, ToLe16(pattern.size())},
      .max_output_size = kListingSize};
  compound.AddRequest(Command::kQueryDirectory, request, pattern);
}

std::string_view GetQueryOutput(const SmbResponse& response) {
  return response.GetBody<smb::QueryResponse>().output.ReadFrom(response.message).value();
}

std::size_t CountEntries(std::string_view entries, std::string_view encoded_suffix) {
  for (std::size_t count = 0;;) {
    const DirectoryEntry entry = smb::ReadStructure<DirectoryEntry>(entries).value();
    count += entries.substr(sizeof(entry), entry.name_size).ends_with(encoded_suffix) ? 1 : 0;
    if (entry.next_offset == 0) return count;
    entries = entries.substr(entry.next_offset);
  }
}

Status FindFirstFailure(const SmbResponses& responses) {
  for (const SmbResponse& response : responses) {
    if (response.status != Status::kSuccess) return response.status;
  }
  return Status::kSuccess;
}

class SmbSession final : public ProtocolSession {
 public:
  SmbSession(Scheduler& scheduler, std::unique_ptr<SmbConnector> connector, SmbOpenOptions options)
      : scheduler_(scheduler), connector_(std::move(connector)), options_(options) {
    connector_->SetReconnectionHandler(std::bind_front(&SmbSession::ReclaimHandles, this));
  }

  std::uint32_t GetEpoch() const override { return GetLossCount(); }
  bool IsOpen(RemoteHandle handle) const override {
    return handle.epoch == GetEpoch() || durable_handles_.contains(GetKey(handle));
  }
  ReclaimCounts GetReclaimCounts() const override { return reclaim_counts_; }
  std::uint32_t GetLossCount() const override { return connector_->GetLossCount(); }
  std::uint32_t GetTimeoutCount() const override { return connector_->GetTimeoutCount(); }
  std::uint32_t GetFailedLogonCount() const override { return connector_->GetFailedLogonCount(); }
  std::uint32_t GetBreakCount() const override { return connector_->GetBreakCount(); }

  Task<OpenAnswer> Open(std::string path, OpenMode mode) override {
    // The connection can be lost between the response and the continuation of this task.
    const std::uint32_t epoch = GetEpoch();
    CachingRequest caching;
    const auto send_create = [&](std::uint64_t key_salt) {
      if (options_.requests_lease && (mode.access & kReadWriteAccess) != 0) {
        caching.lease_key = MakeLeaseKey(path, key_salt);
        if (options_.requests_durability)
          caching.create_guid = MakeGuid(guid_prefix_, ++create_count_);
      }
      return connector_->ExecuteCompound(MakeCreate(path, mode, 0, caching));
    };
    SmbResponses responses = co_await send_create(0);
    // The key is in use for a file that this client has open, and that was renamed or replaced.
    if (responses[0].status == Status::kInvalidParameter)
      responses = co_await send_create(++last_key_salt_);
    if (responses[0].status != Status::kSuccess) co_return OpenAnswer{responses[0].status};
    const auto body = responses[0].GetBody<smb::CreateResponse>();
    const RemoteHandle handle{body.file_id.volatile_id, body.file_id.persistent_id, epoch};
    const bool is_durable = HasCreateContext(responses[0], "DH2Q");
    caching.previous_id = body.file_id;
    if (is_durable && epoch == GetEpoch())
      durable_handles_[GetKey(handle)] = {std::move(path), mode, caching};
    co_return OpenAnswer{Status::kSuccess, handle, body.action == kCreatedAction, is_durable};
  }

  Task<Status> Close(RemoteHandle handle) override {
    const auto file_id = co_await FindFileId(handle);
    if (!file_id) co_return file_id.error();
    durable_handles_.erase(GetKey(handle));
    co_return co_await Execute(
        {Command::kClose,
         smb::CloseRequest{.flags = smb::CloseRequest::kQueryAttributes, .file_id = *file_id}});
  }

  // SMB has no lock timeout, so the client cancels a request that waits for too long.
  Task<Status> Lock(RemoteHandle handle, LockOptions options) override {
    const auto file_id = co_await FindFileId(handle);
    if (!file_id) co_return file_id.error();
    const std::uint32_t epoch = GetEpoch();
    const std::uint32_t flags =
        (options.is_exclusive ? LockElement::kExclusive : LockElement::kShared) |
        (options.timeout_ms == 0 ? LockElement::kFailImmediately : 0);
    const Time deadline = scheduler_.GetTime() + options.timeout_ms * 1ms;
    Timer timer(scheduler_);
    const auto handle_interim = [&](const smb::Header& header) {
      if (options.timeout_ms == 0) return;  // The request is only slow.
      options.queued_handler();
      timer.Start(deadline - scheduler_.GetTime(), [this, epoch, header] {
        if (epoch == GetEpoch()) connector_->CancelRequest(header);
      });
    };
    co_return FindFirstFailure(co_await connector_->ExecuteCompound(
        MakeLock(*file_id, options.range, flags), handle_interim, options.timeout_ms * 1ms));
  }

  Task<Status> Unlock(RemoteHandle handle, Range range) override {
    const auto file_id = co_await FindFileId(handle);
    if (!file_id) co_return file_id.error();
    co_return co_await Execute(MakeLock(*file_id, range, LockElement::kUnlock));
  }

  Task<Result<std::string>> Read(RemoteHandle handle, Range range) override {
    const auto file_id = co_await FindFileId(handle);
    if (!file_id) co_return Fail(file_id.error());
    const smb::ReadRequest request{
        .length = ToLe32(range.length), .offset = range.offset, .file_id = *file_id};
    // The request's structure_size includes one byte of payload.
    const SmbResponses responses = co_await connector_->ExecuteCompound(
        {Command::kRead, request, GetBytes(std::uint8_t{0}), range.length});
    const SmbResponse& response = responses[0];
    if (response.status != Status::kSuccess) co_return Fail(response.status);
    co_return std::string(
        response.GetBody<smb::ReadResponse>().data.ReadFrom(response.message).value());
  }

  Task<Status> Write(RemoteHandle handle, std::uint64_t offset, std::string_view data) override {
    const auto file_id = co_await FindFileId(handle);
    if (!file_id) co_return file_id.error();
    const smb::WriteRequest request{
        .data = {kPayloadOffset<smb::WriteRequest>, ToLe32(data.size())},
        .offset = offset,
        .file_id = *file_id};
    const SmbResponses responses =
        co_await connector_->ExecuteCompound({Command::kWrite, request, data});
    if (responses[0].status != Status::kSuccess) co_return responses[0].status;
    const bool is_complete = responses[0].GetBody<smb::WriteResponse>().byte_count == data.size();
    co_return is_complete ? Status::kSuccess : Status::kUnexpectedIoError;
  }

  Task<Status> Flush(RemoteHandle handle) override {
    const auto file_id = co_await FindFileId(handle);
    if (!file_id) co_return file_id.error();
    co_return co_await Execute({Command::kFlush, smb::FlushRequest{.file_id = *file_id}});
  }

  Task<Result<std::uint64_t>> GetSize(std::string path) override {
    SmbCompound compound = MakeCreate(std::move(path), {.share = kAllAccess});
    compound.AddRequest(
        Command::kQueryInfo,
        smb::QueryInfoRequest{.info_type = smb::InfoType::kFile,
                              .info_class = ToInteger(smb::FileClass::kNetworkOpen),
                              .max_output_size = sizeof(smb::NetworkOpenInformation),
                              .file_id = kRelatedFileId});
    compound.AddRequest(Command::kClose, smb::CloseRequest{.file_id = kRelatedFileId});
    const SmbResponses responses = co_await connector_->ExecuteCompound(std::move(compound));
    if (const Status status = FindFirstFailure(responses); status != Status::kSuccess) {
      co_return Fail(status);
    }
    co_return smb::ReadStructure<smb::FileSummary>(GetQueryOutput(responses[1]))
        .value()
        .size.value();
  }

  // The first frame opens the directory and asks twice, so that a small one needs no further query.
  Task<Result<std::size_t>> CountNames(std::string path, std::string_view suffix) override {
    const std::uint32_t epoch = GetEpoch();
    SmbCompound compound =
        MakeCreate(std::move(path), {kReadAccess, kAllAccess}, smb::CreateRequest::kDirectory);
    for (int index = 0; index < 2; ++index) AddListingRequest(compound, kRelatedFileId);
    SmbResponses responses = co_await connector_->ExecuteCompound(std::move(compound));
    if (responses[0].status != Status::kSuccess) co_return Fail(responses[0].status);
    const smb::FileId file_id = responses[0].GetBody<smb::CreateResponse>().file_id;
    responses.erase(responses.begin());

    const std::string encoded_suffix = smb::EncodeUtf16(suffix);
    std::size_t count = 0;
    while (true) {
      for (const SmbResponse& response : responses) {
        if (response.status != Status::kSuccess) continue;
        count += CountEntries(GetQueryOutput(response), encoded_suffix);
      }
      if (epoch != GetEpoch()) co_return Fail(Status::kSessionLost);
      if (FindFirstFailure(responses) != Status::kSuccess) break;
      SmbCompound next_query;
      AddListingRequest(next_query, file_id);
      responses = co_await connector_->ExecuteCompound(std::move(next_query));
    }
    const Status close_status =
        co_await Execute({Command::kClose, smb::CloseRequest{.file_id = file_id}});
    const Status last_status = FindFirstFailure(responses);
    const Status status = last_status == Status::kNoMoreFiles ? close_status : last_status;
    if (status != Status::kSuccess) co_return Fail(status);
    co_return count;
  }

  Task<Status> Delete(std::string path) override {
    return ChangeName(std::move(path), smb::FileClass::kDisposition, "\1");
  }

  Task<Status> Rename(std::string path, std::string new_path, bool is_replacing) override {
    const std::string name = EncodePath(std::move(new_path));
    const smb::RenameInformation information{.can_replace = is_replacing,
                                             .name_size = ToLe32(name.size())};
    return ChangeName(std::move(path), smb::FileClass::kRename,
                      std::string(GetBytes(information)) + name);
  }

  Task<Status> Echo() override { return Execute({Command::kEcho, smb::EmptyBody{}}); }

  // Durable handles would outlive the session.
  Task<> LogOff() override {
    while (!durable_handles_.empty() && !connector_->IsLost()) {
      const auto [epoch, id] = durable_handles_.begin()->first;
      std::ignore = co_await Close({.id = id, .epoch = epoch});
    }
    if (!connector_->IsLost())
      co_await connector_->ExecuteCompound({Command::kLogoff, smb::EmptyBody{}});
  }

 private:
  using HandleKey = std::pair<std::uint32_t, std::uint64_t>;

  struct DurableHandle {
    std::string path;
    OpenMode mode;
    CachingRequest caching;  // Its `previous_id` is that of the latest session.
  };

  static HandleKey GetKey(RemoteHandle handle) { return {handle.epoch, handle.id}; }

  Task<Result<smb::FileId>> FindFileId(RemoteHandle handle) {
    if (connector_->IsLost()) co_await connector_->AwaitSession();
    const auto durable = durable_handles_.find(GetKey(handle));
    if (durable != durable_handles_.end()) co_return durable->second.caching.previous_id.value();
    if (handle.epoch != GetEpoch()) co_return Fail(Status::kSessionLost);
    co_return smb::FileId{handle.persistent_id, handle.id};
  }

  // No other request changes `durable_handles_` meanwhile, because each awaits the session.
  Task<> ReclaimHandles(SmbChannel& channel) {
    constexpr Duration kRetryDelay = 100ms;
    const Time deadline = scheduler_.GetTime() + SmbConnector::kResponseTimeout;
    for (auto entry = durable_handles_.begin(); entry != durable_handles_.end();) {
      auto& [path, mode, caching] = entry->second;
      const SmbResponses responses =
          co_await channel.ExecuteCompound(MakeCreate(path, mode, 0, caching));
      if (channel.IsClosed()) break;
      if (responses[0].status == Status::kRetry && scheduler_.GetTime() < deadline) {
        co_await SleepFor(scheduler_, kRetryDelay);
      } else if (responses[0].status == Status::kSuccess) {
        caching.previous_id = responses[0].GetBody<smb::CreateResponse>().file_id;
        ++reclaim_counts_.granted_count;
        ++entry;
      } else {
        ++reclaim_counts_.refused_count;
        entry = durable_handles_.erase(entry);
      }
    }
  }

  Task<Status> Execute(SmbCompound compound) {
    co_return FindFirstFailure(co_await connector_->ExecuteCompound(std::move(compound)));
  }

  Task<Status> ChangeName(std::string path, smb::FileClass info_class, std::string_view input) {
    SmbCompound compound = MakeCreate(std::move(path), {kDeleteAccess, kAllAccess});
    const smb::SetInfoRequest request{.info_type = smb::InfoType::kFile,
                                      .info_class = ToInteger(info_class),
                                      .input_size = ToLe32(input.size()),
                                      .input_offset = kPayloadOffset<smb::SetInfoRequest>,
                                      .file_id = kRelatedFileId};
    compound.AddRequest(Command::kSetInfo, request, input);
    compound.AddRequest(Command::kClose, smb::CloseRequest{.file_id = kRelatedFileId});
    return Execute(std::move(compound));
  }

  Scheduler& scheduler_;
  std::unique_ptr<SmbConnector> connector_;
  const SmbOpenOptions options_;
  const std::uint64_t guid_prefix_ =
      smb::ReadStructure<smb::Le64>(platform::GenerateRandomBytes(sizeof(smb::Le64))).value();
  std::uint64_t create_count_ = 0;
  absl::btree_map<HandleKey, DurableHandle> durable_handles_;
  ReclaimCounts reclaim_counts_;
  std::uint64_t last_key_salt_ = 0;
};

}  // namespace

std::unique_ptr<ProtocolSession> MakeSmbSession(Scheduler& scheduler,
                                                std::unique_ptr<SmbConnector> connector,
                                                SmbOpenOptions options) {
  return std::make_unique<SmbSession>(scheduler, std::move(connector), options);
}

}  // namespace godwit::bench
