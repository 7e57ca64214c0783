// CREATE and CLOSE.

#include "file_store/stream_format.h"
#include "files/open/open_rules.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/wire/create_contexts.h"
#include "frontend/smb/wire/file_summary.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kMaxImpersonationLevel = 3;
constexpr std::uint32_t kReservedAccess = 0x0CE0FE00;
constexpr std::uint32_t kReservedOptions = 0xFF000000;
constexpr Duration kPollInterval = 10ms;

struct DiskIdContext {
  Le64 file_id;
  Le64 volume_id;
  std::array<char, 16> reserved;
};

Result<files::OpenOptions> ParseOptions(const CreateRequest& request) {
  const auto has_option = [&](std::uint32_t option) { return (request.options & option) != 0; };
  const bool is_directory = has_option(CreateRequest::kDirectory);
  const bool is_regular = has_option(CreateRequest::kNonDirectory);
  if (request.impersonation_level > kMaxImpersonationLevel) return Fail(kBadImpersonationLevel);
  if (request.disposition > ToInteger(files::Disposition::kOverwriteIf) ||
      request.share_access > ToInteger(locking::Access::kAll) || has_option(kReservedOptions) ||
      (is_directory && is_regular)) {
    return Fail(Status::kInvalidParameter);
  }
  if (has_option(CreateRequest::kOpenByFileId | CreateRequest::kReserveOpfilter)) {
    return Fail(Status::kNotSupported);
  }
  if ((request.access & kReservedAccess) != 0) return Fail(Status::kAccessDenied);

  files::OpenOptions options{
      .access = MapGenericRights(files::AccessMask{request.access.value()}),
      .share = static_cast<locking::Access>(request.share_access.value()),
      .disposition = static_cast<files::Disposition>(request.disposition.value()),
      .is_delete_on_close = has_option(CreateRequest::kDeleteOnClose),
      .is_write_through = has_option(CreateRequest::kWriteThrough),
      .is_created_read_only = (request.attributes & kReadOnlyAttribute) != 0,
      .dos_attributes = files::ToDosAttributes(request.attributes)};
  if (has_option(CreateRequest::kBackupIntent)) options.access |= files::AccessMask::kBackupIntent;
  if (is_directory) options.kind = files::FileKind::kDirectory;
  if (is_regular) options.kind = files::FileKind::kRegular;
  if (options.is_delete_on_close && HasAny(options.access, files::AccessMask::kMaximumAllowed)) {
    options.access |= files::AccessMask::kDelete;
  }
  return options;
}

// What a CREATE asks for beside its OpenOptions.
struct OpenExtras {
  CreateContexts contexts;
  std::optional<records::LeaseRequest> lease;
  Durability durability;
  bool has_lost_lease = false;  // A reconnection with its lease key has failed.
};

Status ParseExtras(const Exchange& exchange, const CreateRequest& request, OpenExtras& extras) {
  const auto encoded_contexts = request.contexts.ReadFrom(exchange.message);
  if (!encoded_contexts) return Status::kInvalidParameter;
  const Status status = ParseCreateContexts(*encoded_contexts, extras.contexts);
  if (status != Status::kSuccess) return status;
  const Negotiation& negotiation = exchange.connection.GetNegotiation();
  auto durability = ParseDurability(extras.contexts.durability, exchange.header,
                                    negotiation.GetDialect(), negotiation.GetClientGuid());
  if (!durability) return durability.error();
  extras.durability = *std::move(durability);
  auto* const reconnect = std::get_if<sessions::ReconnectRequest>(&extras.durability);
  extras.lease = ParseLeaseRequest(
      reconnect != nullptr ? OplockLevel::kLease : OplockLevel{request.oplock_level},
      extras.contexts.lease, negotiation.GetDialect(), negotiation.GetClientGuid());
  if (reconnect != nullptr && extras.lease) reconnect->lease_key = extras.lease->key;
  if (auto* const durable = std::get_if<sessions::DurableRequest>(&extras.durability)) {
    durable->is_always_reconnected = exchange.IsFromLinux();
  }
  return Status::kSuccess;
}

bool RequestsWriteAccess(const files::OpenOptions& options) {
  return HasAny(files::GetAccessClasses(options.access), locking::Access::kWrite) ||
         HasAny(options.access, files::AccessMask::kMaximumAllowed);
}

// Linux keeps its cached data and locks if it loses a lease without a break. So it gets caching
// only if it will reconnect the handle at once. The open that follows a failed reconnection gets
// none, unless FileLease::ResumeLostLease finds the cache valid.
void LimitCachingOfLinux(const Exchange& exchange, const files::OpenOptions& options,
                         OpenExtras& extras) {
  if (!extras.lease || !exchange.IsFromLinux()) return;
  records::LeaseRequest& lease = *extras.lease;
  lease.is_key_of_inode = true;
  const auto* durable = std::get_if<sessions::DurableRequest>(&extras.durability);
  const auto* lost =
      lease.key ? exchange.connection.GetLostLeases().FindLease(*lease.key) : nullptr;
  const bool is_persistent = durable != nullptr && durable->is_persistent;
  if (!is_persistent) lease.caching = records::Caching::kNone;
  if (lost == nullptr) return;
  extras.has_lost_lease = true;
  lease.replaces_lost_lease = is_persistent;
  // A truncation also discards the client's cached pages.
  if (RequestsWriteAccess(options) && !lost->cache_tags.empty() &&
      !files::IsTruncating(options.disposition)) {
    lease.lost_cache_tags = lost->cache_tags;
    lease.caching = lease.caching | records::Caching::kRead;
  } else {
    lease.caching = is_persistent ? records::Caching::kRead : records::Caching::kNone;
  }
}

// Without the response to a successful open, only a break tells Linux that its lease is lost. And
// only a break makes it discard the pages that a program has mapped.
void EndCachingOfLinux(const Exchange& exchange, const records::LeaseKey& key,
                       bool needs_acknowledgement = false) {
  // Linux ignores a break unless its epoch is newer than that of the lease, which is unknown.
  constexpr std::uint16_t kEpoch = INT16_MAX;
  exchange.connection.SendLeaseBreak(
      exchange.GetCoreSession().GetId(), {},
      {{key, records::Caching::kAll, kEpoch, needs_acknowledgement}, records::Caching::kNone});
}

Task<Result<sessions::OpenedFile>> ReconnectHandle(Exchange& exchange, std::string path,
                                                   const sessions::ReconnectRequest& request) {
  const auto phase_request = exchange.connection.GetReconnectionPhase().TrackReconnection(
      request.handle_id, request.lease_key);
  auto file = co_await exchange.GetCoreSession().Reconnect(exchange.chain.tree_id, path, request);
  if (!request.lease_key || !exchange.IsFromLinux()) co_return file;
  ClientConnection& connection = exchange.connection;
  if (file) {
    connection.GetUnverifiedLeases().MarkVerified(*request.lease_key);
    co_return file;
  }
  const HandleTags tags = DecodeHandleTags({request.persistent_id, request.volatile_id});
  const auto cache_tags =
      co_await connection.GetServer().sessions.GetDurableService().CollectCacheTags(
          request.handle_id, tags.cache_tag);
  connection.GetLostLeases().AddHandle(*request.lease_key, tags, cache_tags,
                                       exchange.header.process_id);
  // No open follows any other status.
  if (file.error() != Status::kObjectNameNotFound) EndCachingOfLinux(exchange, *request.lease_key);
  co_return file;
}

// Linux reconnects in the background, so a program's open can arrive first with the key of a lost
// lease. The client would then keep its old pages, and send them through that handle.
Task<> WaitForReconnections(const Exchange& exchange, records::LeaseKey key, bool can_write) {
  ClientConnection& connection = exchange.connection;
  if (connection.GetLostLeases().AwaitsReplacement(key, can_write)) co_return;
  while (connection.GetReconnectionPhase().IsActive() && !exchange.GetCoreSession().HasEnded()) {
    co_await SleepFor(connection.GetServer().environment.scheduler, kPollInterval);
  }
}

// The reconnections can pause for any time. So if a node knows that the client may have cached
// writes under this key, a break precedes the open. Linux then flushes them through the old handle,
// whose reconnection presents its cache tag, or acknowledges that it has none.
Task<> VerifyLease(const Exchange& exchange, records::LeaseRequest& lease) {
  constexpr Duration kBreakTimeout = 10s;
  ClientConnection& connection = exchange.connection;
  ServerContext& server = connection.GetServer();
  UnverifiedLeases& unverified = connection.GetUnverifiedLeases();
  const records::LeaseKey key = *lease.key;
  LostLeases& lost_leases = connection.GetLostLeases();
  if (lost_leases.AwaitsReplacement(key, /*can_write=*/true)) co_return;
  if (!unverified.IsLoaded())
    unverified.LoadKeys(
        co_await server.sessions.GetDurableService().CollectCachingKeys(key.client));
  const auto is_pending = [&] {
    return unverified.HasKey(key) && !lost_leases.AwaitsReplacement(key, /*can_write=*/true) &&
           !exchange.GetCoreSession().HasEnded();
  };
  if (!is_pending()) co_return;
  server.environment.counters.Increment("smb.unverified_lease_breaks");
  lease.caching = records::Caching::kNone;  // Linux applies the break to its pending open.
  Scheduler& scheduler = server.environment.scheduler;
  const Time deadline = scheduler.GetTime() + kBreakTimeout;
  // Linux acknowledges no break that makes it close its last handle. It does acknowledge the next.
  Time break_time = scheduler.GetTime();
  for (Duration interval = 200ms; is_pending() && scheduler.GetTime() < deadline;) {
    if (scheduler.GetTime() >= break_time) {
      EndCachingOfLinux(exchange, key, /*needs_acknowledgement=*/true);
      break_time = scheduler.GetTime() + std::exchange(interval, 2 * interval);
    }
    co_await SleepFor(scheduler, kPollInterval);
  }
  if (is_pending())
    lost_leases.AddHandle(key, {.can_write = true}, {&sessions::kUnknownStateTag, 1},
                          exchange.header.process_id);
}

std::optional<HandleTags> MakeHandleTags(const Exchange& exchange, const OpenExtras& extras,
                                         const sessions::OpenedFile& file) {
  if (!exchange.IsFromLinux() || !extras.lease || !extras.lease->key) return std::nullopt;
  const files::Handle* handle = exchange.GetCoreSession().FindHandle(file.handle_id);
  if (handle == nullptr) return std::nullopt;
  const WallTime now = exchange.connection.GetServer().environment.scheduler.GetWallTime();
  return HandleTags{.cache_tag = sessions::MakeCacheTag(*handle->claim, file.info, now),
                    .identity_tag = HashFileIdentity(file.info),
                    .can_write = HasAny(files::GetAccessClasses(GetDataAccess(*handle)),
                                        locking::Access::kWrite)};
}

// Lets a CANCEL end the open's wait for a lease break.
Task<Result<sessions::OpenedFile>> OpenHandle(Exchange& exchange, const OpenExtras& extras,
                                              std::string_view path, files::OpenOptions options) {
  // A snapshot's file gets neither a lease nor a durable handle.
  if (options.version_time) {
    co_return co_await exchange.GetCoreSession().Open(exchange.chain.tree_id, path, options);
  }
  ClientConnection& connection = exchange.connection;
  if (extras.lease && connection.GetServer().options.has_leases) options.lease = &*extras.lease;
  sessions::Session& session = exchange.GetCoreSession();
  records::BreakWait break_wait(session.GetId());
  const ClientConnection::CancelScope cancel_scope(connection, exchange.header.message_id,
                                                   [&break_wait] { break_wait.Cancel(); });
  options.break_wait = &break_wait;
  const sessions::TreeId tree_id = exchange.chain.tree_id;
  if (const auto* durable = std::get_if<sessions::DurableRequest>(&extras.durability)) {
    co_return co_await session.OpenDurable(tree_id, path, options, *durable);
  }
  co_return co_await session.Open(tree_id, path, options);
}

// Linux opens the lost handle's path, which can have another file by now, and would use that
// through the program's old descriptor.
Task<Result<sessions::OpenedFile>> ReplaceLostHandle(Exchange& exchange, const OpenExtras& extras,
                                                     std::string_view path,
                                                     files::OpenOptions options) {
  LostLeases& lost_leases = exchange.connection.GetLostLeases();
  const records::LeaseKey key = *extras.lease->key;
  const std::uint64_t version = lost_leases.GetVersion();
  auto file = co_await OpenHandle(exchange, extras, path, options);
  // Any other disposition is that of a program's own open, which may have changed the file.
  if (file &&
      !lost_leases.ReplaceHandles(key, version, RequestsWriteAccess(options),
                                  HashFileIdentity(file->info), exchange.header.process_id) &&
      options.disposition == files::Disposition::kOpen) {
    std::ignore = co_await exchange.GetCoreSession().Close(file->handle_id);
    file = Fail(Status::kInvalidParameter);
  }
  const bool has_caching = file && file->lease && file->lease->caching != records::Caching::kNone;
  if (!file || (!has_caching && extras.lease->replaces_lost_lease))
    EndCachingOfLinux(exchange, key);
  co_return file;
}

Task<Result<sessions::OpenedFile>> OpenFile(Exchange& exchange, const CreateRequest& request,
                                            OpenExtras& extras) {
  const auto encoded_path = request.path.ReadFrom(exchange.message);
  if (!encoded_path) co_return Fail(Status::kInvalidParameter);
  const Status status = ParseExtras(exchange, request, extras);
  // A reconnection ignores the request's other fields.
  if (const auto* reconnect = std::get_if<sessions::ReconnectRequest>(&extras.durability)) {
    co_return co_await ReconnectHandle(exchange, DecodeUtf16(*encoded_path).value_or(""),
                                       *reconnect);
  }
  auto options = ParseOptions(request);
  if (!options) co_return Fail(options.error());
  if (status != Status::kSuccess) co_return Fail(status);
  ReconnectionPhase& phase = exchange.connection.GetReconnectionPhase();
  const bool can_write = RequestsWriteAccess(*options);
  const bool may_have_old_pages = phase.HasStarted() && extras.lease && extras.lease->key;
  if (may_have_old_pages) {
    co_await WaitForReconnections(exchange, *extras.lease->key, can_write);
    if (can_write && !files::IsTruncating(options->disposition))
      co_await VerifyLease(exchange, *extras.lease);
  }
  // A forced drain or a stop is about to close this handle, which would lose its cached writes.
  if (extras.lease && exchange.connection.GetServer().sessions.GetDrainer().ShouldDenyWriteCaching(
                          std::get_if<sessions::DurableRequest>(&extras.durability))) {
    extras.lease->caching = extras.lease->caching - records::Caching::kWrite;
  }
  LimitCachingOfLinux(exchange, *options, extras);
  const auto phase_request =
      extras.has_lost_lease ? phase.TrackReplacement(*extras.lease->key) : std::nullopt;
  const CreateContexts& contexts = extras.contexts;
  if (contexts.descriptor) options->descriptor = &*contexts.descriptor;
  options->client_attributes = contexts.attributes;
  options->version_time = contexts.version_time;
  options->needs_maximal_access = contexts.queries_maximal_access;
  const auto path = DecodeUtf16(*encoded_path);
  if (!path) co_return Fail(Status::kObjectNameInvalid);

  const auto parts = files::ParseStreamPath(*path);
  if (!parts) co_return Fail(Status::kObjectNameInvalid);
  const std::string_view file_path = parts->file;
  options->stream_name = parts->stream;
  if (parts->has_data_type) {
    if (options->kind == files::FileKind::kDirectory) co_return Fail(Status::kNotADirectory);
    options->kind = files::FileKind::kRegular;
  }
  sessions::Session& session = exchange.GetCoreSession();
  ChainState& chain = exchange.chain;
  if (exchange.is_attribute_query && !contexts.version_time) {
    auto snapshot = co_await session.CallOnTree(chain.tree_id, &files::FileService::TakeSnapshot,
                                                file_path, *options);
    if (snapshot) {
      chain.snapshot = std::move(*snapshot);
      co_return sessions::OpenedFile{.handle_id = session.AllocateHandleId(),
                                     .action = files::CreateAction::kOpened,
                                     .info = chain.snapshot->info,
                                     .maximal_access = chain.snapshot->maximal_access};
    }
    if (snapshot.error() != Status::kRetry) co_return Fail(snapshot.error());
  }
  auto file = co_await (extras.has_lost_lease ? ReplaceLostHandle : OpenHandle)(
      exchange, extras, file_path, *options);
  if (file && may_have_old_pages && can_write)
    exchange.connection.GetUnverifiedLeases().MarkVerified(*extras.lease->key);
  co_return file;
}

// A replay that asks for less than its first execution is told no more than it asks for.
void LimitReplayedGrant(const std::optional<records::LeaseRequest>& request,
                        sessions::OpenedFile& file) {
  if (!file.lease || (request && request->key)) return;
  file.lease->key.reset();
  file.lease->caching =
      file.lease->caching & (request ? request->caching : records::Caching::kNone);
  if (!HasAny(file.lease->caching, records::Caching::kHandle)) file.durable_timeout.reset();
}

void AppendDiskId(const Exchange& exchange, CreateContextWriter& writer) {
  const auto handle = exchange.GetHandleInfo();
  if (!handle) return;
  writer.AppendContext("QFid",
                       GetBytes(DiskIdContext{handle->file_id, handle->key.file_system_id}));
}

}  // namespace

Task<Status> ExecuteCreate(Exchange& exchange, CreateRequest request) {
  OpenExtras extras;
  auto opened = co_await OpenFile(exchange, request, extras);
  const CreateContexts& contexts = extras.contexts;
  if (!opened && opened.error() == Status::kNotSupported && !contexts.attributes.empty()) {
    opened = Fail(kEasNotSupported);
  }
  ChainState& chain = exchange.chain;
  chain.handle_id = opened.map([](const sessions::OpenedFile& file) { return file.handle_id; });
  if (!opened) co_return opened.error();
  const auto* const durable = std::get_if<sessions::DurableRequest>(&extras.durability);
  if (durable != nullptr && durable->is_replay) LimitReplayedGrant(extras.lease, *opened);
  exchange.has_grant = opened->lease.has_value();
  if (const std::uint16_t sequence = exchange.GetChannelSequence(); sequence != 0) {
    if (OpenState* open = exchange.FindOpen()) open->channel_sequence.SetValue(sequence);
  }
  CreateResponse response{.oplock_level = ToInteger(ToOplockLevel(opened->lease)),
                          .action = ToInteger(opened->action),
                          .summary = SummarizeFile(opened->info),
                          .file_id = chain.session->GetFileId(
                              opened->handle_id, MakeHandleTags(exchange, extras, *opened))};
  CreateContextWriter writer;
  if (contexts.queries_maximal_access) writer.AppendMaximalAccess(opened->maximal_access);
  if (contexts.queries_file_id) AppendDiskId(exchange, writer);
  if (opened->lease && opened->lease->key) {
    writer.AppendContext("RqLs", EncodeLeaseContext(*opened->lease, contexts.lease));
  }
  if (durable != nullptr && opened->durable_timeout) {
    AppendDurableContext(*durable, *opened->durable_timeout, writer);
  }
  const std::string& encoded_contexts = writer.GetBytes();
  if (!encoded_contexts.empty())
    response.contexts = {kPayloadOffset<CreateResponse>, ToLe32(encoded_contexts.size())};
  AppendStructure(exchange.output, response);
  exchange.output.append(encoded_contexts);
  co_return Status::kSuccess;
}

Task<Status> ExecuteClose(Exchange& exchange, CloseRequest request) {
  CloseResponse response{};
  if ((request.flags & CloseRequest::kQueryAttributes) != 0) {
    const auto info = co_await (exchange.chain.snapshot
                                    ? exchange.QueryInfo()
                                    : exchange.CallOnHandle(&files::FileService::QueryFinalInfo));
    if (info) {
      response.flags = CloseRequest::kQueryAttributes;
      response.summary = SummarizeFile(*info);
    }
  }
  AppendStructure(exchange.output, response);
  if (exchange.chain.snapshot) co_return Status::kSuccess;
  exchange.connection.GetServer().sessions.GetDurableService().HandleClose(
      *exchange.chain.handle_id);
  co_return co_await exchange.GetCoreSession().Close(*exchange.chain.handle_id);
}

}  // namespace godwit::frontend::smb
