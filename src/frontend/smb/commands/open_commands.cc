// CREATE and CLOSE.

#include "file_store/stream_format.h"
#include "files/open/open_rules.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/commands/dfs_controls.h"
#include "frontend/smb/commands/file_controls.h"
#include "frontend/smb/linux_client/linux_opens.h"
#include "frontend/smb/linux_client/linux_writes.h"
#include "frontend/smb/wire/create_contexts.h"
#include "frontend/smb/wire/file_summary.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kMaxImpersonationLevel = 3;
constexpr std::uint32_t kReservedAccess = 0x0CE0FE00;
constexpr std::uint32_t kReservedOptions = 0xFF000000;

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
    durable->is_always_reconnected = durable->is_durable && exchange.IsFromLinux();
  }
  return Status::kSuccess;
}

Task<Result<sessions::OpenedFile>> ReconnectHandle(Exchange& exchange, std::string path,
                                                   const OpenExtras& extras) {
  const auto& request = std::get<sessions::ReconnectRequest>(extras.durability);
  auto file = co_await exchange.GetCoreSession().GetDurableOpener().Reconnect(
      exchange.chain.tree_id, path, request);
  if (!exchange.IsFromLinux()) co_return file;
  if (!file) {
    co_return Fail(co_await DecideReplacement(exchange, std::move(path),
                                              extras.contexts.version_time, request, file.error()));
  }
  CompleteReconnection(exchange, *file);
  co_return file;
}

// Lets a CANCEL end the open's wait for a lease break.
Task<Result<sessions::OpenedFile>> OpenHandle(Exchange& exchange, const OpenExtras& extras,
                                              std::string_view path, files::OpenOptions options) {
  // A snapshot's file gets neither a lease nor a durable handle.
  if (options.version_time) {
    co_return co_await exchange.GetCoreSession().GetOpener().Open(exchange.chain.tree_id, path,
                                                                  options);
  }
  ClientConnection& connection = exchange.connection;
  if (extras.lease && connection.GetServer().options.has_leases) options.lease = &*extras.lease;
  sessions::Session& session = exchange.GetCoreSession();
  records::BreakWait break_wait(session.GetId());
  const auto* const durable = std::get_if<sessions::DurableRequest>(&extras.durability);
  const bool has_create_id = durable != nullptr && !durable->create_id.empty();
  // After the loss of this channel, a replay on another one awaits this open.
  const ClientConnection::CancelScope cancel_scope(connection, exchange.header.message_id, [&] {
    if (connection.IsOpen() || !has_create_id) break_wait.Cancel();
  });
  options.break_wait = &break_wait;
  const sessions::TreeId tree_id = exchange.chain.tree_id;
  if (durable == nullptr) co_return co_await session.GetOpener().Open(tree_id, path, options);
  auto file = co_await session.GetDurableOpener().Open(tree_id, path, options, *durable);
  exchange.is_replayable =
      file && has_create_id && session.GetHandles().FindDurable(file->handle_id);
  co_return file;
}

Task<Result<sessions::OpenedFile>> OpenFile(Exchange& exchange, const CreateRequest& request,
                                            OpenExtras& extras) {
  const auto encoded_path = request.path.ReadFrom(exchange.message);
  if (!encoded_path) co_return Fail(Status::kInvalidParameter);
  auto path = DecodeUtf16(*encoded_path);
  if (path) RemoveDfsPrefix(exchange, *path);
  const Status status = ParseExtras(exchange, request, extras);
  // A reconnection ignores the request's other fields.
  if (std::holds_alternative<sessions::ReconnectRequest>(extras.durability))
    co_return co_await ReconnectHandle(exchange, path.value_or(""), extras);
  auto options = ParseOptions(request);
  if (!options) co_return Fail(options.error());
  if (status != Status::kSuccess) co_return Fail(status);
  const auto* const durable = std::get_if<sessions::DurableRequest>(&extras.durability);
  // A forced drain or a stop is about to close this handle, which would lose its cached writes.
  if (extras.lease &&
      exchange.connection.GetServer().sessions.GetDrainer().ShouldDenyWriteCaching(durable)) {
    extras.lease->caching = extras.lease->caching - records::Caching::kWrite;
  }
  const CreateContexts& contexts = extras.contexts;
  if (contexts.descriptor) options->descriptor = &*contexts.descriptor;
  options->client_attributes = contexts.attributes;
  if (extras.lease && extras.lease->epoch)
    options->parent_lease = ParseParentLease(contexts.lease, extras.lease->key->client);
  options->version_time = contexts.version_time;
  options->is_for_one_request =
      exchange.request_count_to_close == 1 || exchange.request_count_to_close == 2;
  options->needs_maximal_access = contexts.queries_maximal_access;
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
    auto snapshot = co_await session.GetOperations().CallOnTree(
        chain.tree_id, &files::FileService::TakeSnapshot, file_path, *options);
    if (snapshot) {
      chain.snapshot = std::move(*snapshot);
      co_return sessions::OpenedFile{.handle_id = session.GetHandles().AllocateId(),
                                     .action = files::CreateAction::kOpened,
                                     .info = chain.snapshot->info,
                                     .maximal_access = chain.snapshot->maximal_access};
    }
    if (snapshot.error() != Status::kRetry) co_return Fail(snapshot.error());
  }
  const auto open = [&](files::OpenOptions open_options) {
    return OpenHandle(exchange, extras, file_path, open_options);
  };
  if (!exchange.IsFromLinux()) co_return co_await open(*options);
  co_return co_await OpenLinuxHandle(exchange, file_path, *options, extras.lease, durable, open);
}

// A replay that asks for less than its first execution is told no more than it asks for.
void LimitReplayedGrant(const std::optional<records::LeaseRequest>& request,
                        sessions::OpenedFile& file) {
  if (!file.lease || (request && request->key)) return;
  file.lease->key.reset();
  file.lease->caching =
      file.lease->caching & (request ? request->caching : records::Caching::kNone);
  if (!HasAny(file.lease->caching, records::Caching::kHandle) && !file.is_persistent)
    file.durable_timeout.reset();
}

// A node other than the previous one has no OpenState, and that of the previous one can count
// requests whose responses were lost. So only the position remains, and a listing or watch says
// that it may have missed something. A replayed open has had no use outside its own compound.
void ResetReconnectedOpen(const Exchange& exchange, bool is_replay) {
  OpenState& open = *exchange.FindOpen();
  open.channel_sequence = {};
  open.enumeration.reset();
  open.watch.reset();
  open.watch_options.reset();
  open.may_have_missed_changes = !is_replay;
  if (!is_replay && exchange.chain.opened_info->is_directory &&
      exchange.GetCoreSession().GetDurableOpener().MayHaveListing(*exchange.chain.handle_id)) {
    open.enumeration =
        std::make_unique<Enumeration>(Enumeration{.phase = Enumeration::Phase::kLost});
  }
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
  chain.opened_info = opened->info;
  const auto* const durable = std::get_if<sessions::DurableRequest>(&extras.durability);
  if (durable != nullptr && durable->is_replay) LimitReplayedGrant(extras.lease, *opened);
  if (opened->is_reconnected) ResetReconnectedOpen(exchange, /*is_replay=*/durable != nullptr);
  TrackPartialWrites(exchange, request);
  exchange.has_grant = opened->lease.has_value();
  if (const std::uint16_t sequence = exchange.GetChannelSequence(); sequence != 0) {
    if (OpenState* open = exchange.FindOpen()) open->channel_sequence.SetValue(sequence);
  }
  CreateResponse response{
      .oplock_level = ToInteger(ToOplockLevel(opened->lease)),
      .action = ToInteger(opened->action),
      .summary = SummarizeFile(opened->info),
      .file_id = chain.session->GetFileId(
          opened->handle_id,
          MakeHandleTags(exchange, std::get_if<sessions::ReconnectRequest>(&extras.durability),
                         *opened))};
  CreateContextWriter writer;
  if (contexts.queries_maximal_access) writer.AppendMaximalAccess(opened->maximal_access);
  if (contexts.queries_file_id) AppendDiskId(exchange, writer);
  if (opened->lease && opened->lease->key) {
    writer.AppendContext("RqLs", EncodeLeaseContext(*opened->lease, contexts.lease));
  }
  if (durable != nullptr && opened->durable_timeout) {
    AppendDurableContext(*durable, *opened->durable_timeout, opened->is_persistent, writer);
  }
  const std::string& encoded_contexts = writer.GetBytes();
  if (!encoded_contexts.empty())
    response.contexts = {kPayloadOffset<CreateResponse>, ToLe32(encoded_contexts.size())};
  AppendStructure(exchange.output, response);
  exchange.output.append(encoded_contexts);
  co_return Status::kSuccess;
}

Task<Status> ExecuteClose(Exchange& exchange, CloseRequest request) {
  if (!exchange.chain.snapshot) co_await WaitForCopies(exchange, locking::MakeUnboundedRange(0));
  CloseResponse response{};
  if ((request.flags & CloseRequest::kQueryAttributes) != 0) {
    // Only a successful close returns this, after its own check of the lease.
    sessions::FileOperations& operations = exchange.GetCoreSession().GetOperations();
    const auto info =
        co_await (exchange.chain.snapshot
                      ? exchange.QueryInfo()
                      : operations.CallOnHandle<membership::LeaseCheck::kPreliminary>(
                            *exchange.chain.handle_id, &files::FileService::QueryFinalInfo));
    if (info) {
      response.flags = CloseRequest::kQueryAttributes;
      response.summary = SummarizeFile(*info);
    }
  }
  AppendStructure(exchange.output, response);
  if (exchange.chain.snapshot) co_return Status::kSuccess;
  const auto change = exchange.BeginChange();
  if (const auto tags = DecodeHandleTags(request.file_id);
      tags && tags->grant_id != files::kNoGrantId)
    co_await exchange.GetCoreSession().GetClientCaches().RemoveCacheOwner(
        *exchange.chain.handle_id);
  co_return co_await exchange.GetCoreSession().GetCloser().Close(*exchange.chain.handle_id);
}

}  // namespace godwit::frontend::smb
