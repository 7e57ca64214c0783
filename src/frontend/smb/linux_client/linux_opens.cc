#include "frontend/smb/linux_client/linux_opens.h"

#include <algorithm>

#include "file_store/stream_format.h"
#include "files/handles/handle.h"
#include "frontend/smb/linux_client/linux_breaks.h"
#include "records/leases/lease_table.h"

namespace godwit::frontend::smb {
namespace {

using files::Disposition;
using records::Caching;
using records::LostCache;

// Each thread of the client has one. A further reconnection is refused, and repeated later.
constexpr std::size_t kMaxReplacementCount = 1024;
constexpr Duration kBreakTimeout = 10s;
constexpr Duration kFirstBreakInterval = 200ms;
// Linux caches a file's size for 1 s. The rest is for the storage's clock.
constexpr Duration kAttributeCacheAge = 3s;
constexpr Duration kReconnectionTimeout = ReconnectionState::kReconnectionTimeout;

// Linux ignores the state of a break unless its epoch is newer than the lease's, which is unknown.
constexpr std::uint16_t kNewestEpoch = INT16_MAX;
// The state of an open in progress that no break has reached. A break sets it to its own.
constexpr auto kUnbrokenState = static_cast<Caching>(0xFE);

// Those that Linux translates to ENOENT.
bool MeansNotFound(Status status) {
  return status == Status::kObjectNameNotFound || status == Status::kObjectPathNotFound ||
         status == Status::kObjectNameInvalid || status == Status::kDeletePending ||
         status == Status::kBadNetworkName || status == kNoSuchFile;
}

bool HasNetfs(const Exchange& exchange) {
  return exchange.connection.GetNegotiation().GetSystemVersion() >= kFirstNetfsVersion;
}

Time GetServingTime(const Exchange& exchange) {
  return exchange.connection.GetServer().environment.serving_clock.GetTime();
}

bool RequestsWriteAccess(const files::OpenOptions& options) {
  return HasAny(files::GetAccessClasses(options.access), locking::Access::kWrite) ||
         HasAny(options.access, files::AccessMask::kMaximumAllowed);
}

// Returns false if the open discards the client's pages, or reaches no file that can have any.
bool CanCarryPages(Disposition disposition) {
  return disposition == Disposition::kOpen || disposition == Disposition::kOpenIf;
}

// Only a break makes Linux send its dirty pages, and discard those that a program has mapped.
records::LeaseBreak MakeFinalBreak(const records::LeaseKey& key, bool needs_acknowledgement) {
  return {{key, Caching::kAll, kNewestEpoch, needs_acknowledgement}, Caching::kNone};
}

void EndCaching(const Exchange& exchange, const records::LeaseKey& key,
                bool needs_acknowledgement) {
  exchange.connection.SendLeaseBreak(exchange.GetCoreSession().GetId(), {},
                                     MakeFinalBreak(key, needs_acknowledgement));
}

// Sends `notification` at growing intervals until the serving clock reaches `get_deadline`, or
// `is_done`, which it returns. Linux acknowledges it also without a lease, because it has an open
// with that key in progress. It omits that if the break makes it close its last handle.
Task<bool> SendBreakUntil(const Exchange& exchange, records::LeaseBreak notification,
                          absl::FunctionRef<bool()> is_done,
                          absl::FunctionRef<Time()> get_deadline) {
  const Environment& environment = exchange.connection.GetServer().environment;
  ReconnectionState& state = *exchange.chain.session->reconnection_state;
  Scheduler& clock = environment.serving_clock;
  Timer repetition(clock);
  for (Duration interval = kFirstBreakInterval;
       !is_done() && clock.GetTime() < get_deadline() && !exchange.GetCoreSession().HasEnded();) {
    if (!repetition.IsPending()) {
      environment.counters.Increment("smb.lost_lease_breaks");
      exchange.connection.SendLeaseBreak(exchange.GetCoreSession().GetId(), {}, notification);
      repetition.Start(
          std::min(std::exchange(interval, 2 * interval), get_deadline() - clock.GetTime()),
          [&state] { state.break_progress.NotifyAll(); });
    }
    co_await state.break_progress.Wait();
  }
  co_return is_done();
}

// Returns false if the client does not acknowledge the break.
Task<bool> BreakLostLease(const Exchange& exchange, records::LeaseKey key) {
  auto& pending_breaks = exchange.chain.session->reconnection_state->pending_breaks;
  ReconnectionState::PendingBreak& pending = pending_breaks[key];
  ++pending.open_count;
  const Time deadline = GetServingTime(exchange) + kBreakTimeout;
  const bool is_acknowledged = co_await SendBreakUntil(
      exchange, MakeFinalBreak(key, /*needs_acknowledgement=*/true),
      [&pending] { return pending.is_acknowledged; }, [deadline] { return deadline; });
  if (--pending.open_count == 0) pending_breaks.erase(key);
  co_return is_acknowledged;
}

enum class OpenOrigin : std::uint8_t {
  kFirstOpen,    // The client has no handle of the file.
  kFurtherOpen,  // It has tried to reconnect one, or has one on this node.
  kReplay,       // It has one, which it does not reconnect, because this open is for that.
};

// With `hard`, Linux 6.12 repeats the open that replaces a lost handle on its next connection,
// without the reconnection before it, and without a flag. An open in progress acknowledges a
// break's own state, whereas a handle ignores epoch 0, and acknowledges the state that it has.
Task<OpenOrigin> FindOpenOrigin(const Exchange& exchange, records::LeaseKey key) {
  ReconnectionState& state = *exchange.chain.session->reconnection_state;
  ReconnectionState::PendingBreak& probe = state.pending_probes[key];
  ++probe.open_count;
  const Time start_time = GetServingTime(exchange);
  const records::LeaseTable& leases = exchange.GetCoreSession().GetClientCaches().GetLeases();
  const auto has_known_handle = [&] {
    return state.MayHaveReconnected(key) || leases.FindHandle(key) != nullptr;
  };
  const bool is_own_open = co_await SendBreakUntil(
      exchange, {{key, Caching::kNone, /*epoch=*/0, /*is_breaking=*/true}, kUnbrokenState},
      [&] { return probe.is_acknowledged || has_known_handle(); },
      [&] { return std::max(start_time, state.last_reconnection_time) + kReconnectionTimeout; });
  const bool is_first_open = probe.is_acknowledged;
  if (--probe.open_count == 0) state.pending_probes.erase(key);
  if (!is_own_open) co_return OpenOrigin::kReplay;
  co_return is_first_open ? OpenOrigin::kFirstOpen : OpenOrigin::kFurtherOpen;
}

void RecordReconnection(const Exchange& exchange, const std::optional<records::LeaseKey>& key) {
  ReconnectionState& state = *exchange.chain.session->reconnection_state;
  if (key && HasNetfs(exchange) && state.reconnected_keys.size() < ReconnectionState::kMaxKeyCount)
    state.reconnected_keys.insert(*key);
  state.last_reconnection_time = GetServingTime(exchange);
  state.break_progress.NotifyAll();
}

// Versions before 6.10 send a write-only handle's part of an uncached page at once if they cache
// writes. They encrypt it in place, and after a reconnection send that ciphertext as the data.
bool CanResendCiphertext(const Exchange& exchange, const files::OpenOptions& options) {
  return exchange.is_encrypted && RequestsWriteAccess(options) &&
         !HasAny(options.access, files::AccessMask::kReadData) && !HasNetfs(exchange);
}

// The client must not know of the read caching that LeaseRequest::max_change_time leaves. The lease
// has it nevertheless, because one without any caching could not be upgraded for a writer.
Task<Result<sessions::OpenedFile>> OpenAndHideReadCaching(
    files::OpenOptions options, const std::optional<records::LeaseRequest>& lease,
    OpenFunction open) {
  auto file = co_await open(options);
  if (file && file->lease && lease->max_change_time && file->lease->caching == Caching::kRead)
    file->lease->caching = Caching::kNone;
  co_return file;
}

Task<Result<sessions::OpenedFile>> ReplaceLostHandle(Exchange& exchange, sessions::HandleId lost_id,
                                                     files::OpenOptions options,
                                                     std::optional<records::LeaseRequest>& lease,
                                                     OpenFunction open) {
  auto& replacements = exchange.chain.session->reconnection_state->replacements;
  const HandleTags tags = replacements.at(lost_id).tags;
  const bool can_cache = lease && lease->key && lease->caching != Caching::kNone;
  if (lease && lease->key) {
    lease->replaces_lost_lease = true;
    lease->max_change_time.reset();
    lease->caching = lease->caching | Caching::kRead;
    if (tags.can_write) lease->lost_grant_id = tags.grant_id;
  }
  auto file = co_await open(options);
  // A program's own open looks the same, so after a failure the entry awaits the thread's open.
  if (const auto entry = replacements.find(lost_id); entry != replacements.end()) {
    entry->second.expiry_time =
        std::min(entry->second.expiry_time, GetServingTime(exchange) + kReconnectionTimeout);
  }
  if (file && HashFileIdentity(file->info) != tags.identity_tag) {
    // The path has changed since the reconnection.
    std::ignore = co_await exchange.GetCoreSession().GetCloser().Close(file->handle_id);
    exchange.connection.GetServer().environment.counters.Increment("smb.refused_replacements");
    co_return Fail(Status::kFileClosed);
  }
  if (file) {
    replacements.erase(lost_id);
    NoteReconnection(exchange, *file);
    ReconnectionState& state = *exchange.chain.session->reconnection_state;
    state.relocking_handles[file->handle_id] = {exchange.header.process_id, tags.grant_id};
    if (state.replaced_handles.size() < ReconnectionState::kMaxKeyCount)
      state.replaced_handles[lost_id] = file->handle_id;
  }
  if (can_cache && (!file || !file->lease || file->lease->caching == Caching::kNone))
    EndCaching(exchange, *lease->key, file && file->grant_id != files::kInvalidGrantId);
  co_return file;
}

Task<Result<sessions::OpenedFile>> OpenAfterBreak(Exchange& exchange, files::OpenOptions options,
                                                  records::LeaseRequest& lease, OpenFunction open) {
  if (options.disposition == Disposition::kOpenIf) {
    options.disposition = Disposition::kCreate;
    if (auto file = co_await open(options)) co_return file;
    options.disposition = Disposition::kOpenIf;
  }
  if (options.disposition == Disposition::kOpen && HasNetfs(exchange) &&
      GetServingTime(exchange) < exchange.chain.session->reconnection_state->replay_deadline) {
    const OpenOrigin origin = co_await FindOpenOrigin(exchange, *lease.key);
    if (origin == OpenOrigin::kReplay) co_return Fail(Status::kFileClosed);
    if (origin == OpenOrigin::kFirstOpen ||
        exchange.GetCoreSession().GetClientCaches().KnowsCache(*lease.key)) {
      co_return co_await open(options);
    }
  }
  if (!co_await BreakLostLease(exchange, *lease.key)) {
    lease.caching = Caching::kNone;
    if (RequestsWriteAccess(options)) lease.lost_cache = LostCache::kOutdated;
  }
  co_return co_await open(options);
}

// Linux asks for only read caching, but keeps the handle until a break. With handle caching, a
// rename or deletion waits for that close.
Task<Result<sessions::OpenedFile>> OpenDirectory(files::OpenOptions options,
                                                 records::LeaseRequest& lease, OpenFunction open) {
  if (lease.caching != Caching::kNone) lease.caching = Caching::kRead | Caching::kHandle;
  auto file = co_await open(options);
  // Before version 6.3, it takes any lease in the response for read caching.
  if (file && file->lease && file->lease->caching == Caching::kNone) file->lease.reset();
  co_return file;
}

}  // namespace

Task<Status> DecideReplacement(Exchange& exchange, std::string path,
                               std::optional<files::VersionTime> version_time,
                               sessions::ReconnectRequest request, Status status) {
  sessions::Session& session = exchange.GetCoreSession();
  ReconnectionState& state = *exchange.chain.session->reconnection_state;
  state.has_predecessor = true;
  state.replacements.erase(request.handle_id);
  RecordReconnection(exchange, request.lease_key);
  const auto tags = DecodeHandleTags({request.persistent_id, request.volatile_id});
  const auto parts = files::ParseStreamPath(path);
  if (status == Status::kObjectNameNotFound && tags && parts) {
    const auto file = co_await session.GetClientCaches().InspectLostFile(
        exchange.chain.tree_id, parts->file, version_time,
        tags->can_write ? request.lease_key : std::nullopt, tags->grant_id);
    if (file && HashFileIdentity(file->info) == tags->identity_tag &&
        file->lost_cache != LostCache::kOutdated &&
        state.replacements.size() < kMaxReplacementCount) {
      state.replacements[request.handle_id] = {
          {exchange.header.process_id, exchange.chain.tree_id, std::string(parts->file),
           request.lease_key, tags->can_write},
          *tags};
      co_return Status::kObjectNameNotFound;
    }
    if (!file) status = file.error();
  }
  exchange.connection.GetServer().environment.counters.Increment("smb.refused_replacements");
  // Linux repeats the reconnection at each use of the descriptor. This break would cancel the
  // acknowledgement of another one.
  if (request.lease_key && !state.pending_breaks.contains(*request.lease_key) &&
      !session.GetClientCaches().KnowsCache(*request.lease_key)) {
    EndCaching(exchange, *request.lease_key, /*needs_acknowledgement=*/false);
  }
  co_return MeansNotFound(status) ? Status::kFileClosed : status;
}

void CompleteReconnection(const Exchange& exchange, const sessions::OpenedFile& file) {
  NoteReconnection(exchange, file);
  if (file.lease) RecordReconnection(exchange, file.lease->key);
  if (file.lease && file.lease->key && file.lease->caching == Caching::kNone &&
      !exchange.chain.session->reconnection_state->pending_breaks.contains(*file.lease->key)) {
    EndCaching(exchange, *file.lease->key, /*needs_acknowledgement=*/false);
  }
}

Task<Result<sessions::OpenedFile>> OpenLinuxHandle(Exchange& exchange, std::string_view path,
                                                   files::OpenOptions options,
                                                   std::optional<records::LeaseRequest>& lease,
                                                   const sessions::DurableRequest* durable,
                                                   OpenFunction open) {
  ReconnectionState& state = *exchange.chain.session->reconnection_state;
  // The protection of a lost handle's cached writes covers only a file's own data.
  if (lease && !options.stream_name.empty()) lease->caching = Caching::kNone;
  // Linux relies on the order of one connection: it acknowledges a break without awaiting its
  // cached writes, which another channel could then deliver after another client's open.
  if (lease && exchange.connection.GetNegotiation().HasMultichannel())
    lease->caching = Caching::kNone;
  if (lease && options.kind == files::FileKind::kDirectory)
    co_return co_await OpenDirectory(options, *lease, open);
  // Linux 6.12 has the key in the compound of a rename, deletion or truncation, so that it spares
  // its own lease. That open carries no pages, and the client would acknowledge no break for it.
  if (state.has_predecessor && lease && lease->key && lease->caching == Caching::kNone &&
      !exchange.GetCoreSession().GetClientCaches().KnowsCache(*lease->key)) {
    lease.reset();
  }
  if (lease) {
    lease->is_key_of_inode = true;
    lease->may_have_lost_handles = state.has_predecessor;
    // Linux uses a lease until its handle's reconnection, which only such a handle makes at once.
    if (durable == nullptr || !durable->is_persistent) lease->caching = Caching::kNone;
    // A Kerberos logon names no version, and a newer one buffers writes without write caching too.
    lease->hides_write_caching = CanResendCiphertext(exchange, options);
    // Under read caching, such a client takes all beyond the size that it had cached for zeros.
    // Without a lease it would still buffer writes, so a writer keeps its own.
    if (HasNetfs(exchange) && !RequestsWriteAccess(options)) {
      lease->max_change_time =
          exchange.connection.GetServer().environment.scheduler.GetWallTime() - kAttributeCacheAge;
    }
  }
  const auto open_new = [&](files::OpenOptions open_options) {
    return OpenAndHideReadCaching(open_options, lease, open);
  };
  if (!state.has_predecessor || !CanCarryPages(options.disposition))
    co_return co_await open_new(options);

  const ReplacementKey key{exchange.header.process_id, exchange.chain.tree_id, std::string(path),
                           lease ? lease->key : std::nullopt, RequestsWriteAccess(options)};
  std::erase_if(state.replacements, [now = GetServingTime(exchange)](const auto& entry) {
    return entry.second.expiry_time <= now;
  });
  const auto replacement = std::ranges::find_if(
      state.replacements, [&key](const auto& entry) { return entry.second.key == key; });
  if (replacement != state.replacements.end())
    co_return co_await ReplaceLostHandle(exchange, replacement->first, options, lease, open);
  if (!key.lease_key || !exchange.connection.GetNegotiation().OffersContinuousAvailability() ||
      exchange.GetCoreSession().GetClientCaches().KnowsCache(*key.lease_key)) {
    co_return co_await open_new(options);
  }
  co_return co_await OpenAfterBreak(exchange, options, *lease, open_new);
}

std::optional<HandleTags> MakeHandleTags(const Exchange& exchange,
                                         const sessions::ReconnectRequest* reconnection,
                                         const sessions::OpenedFile& file) {
  if (!exchange.IsFromLinux()) return std::nullopt;
  if (reconnection != nullptr)
    return DecodeHandleTags({reconnection->persistent_id, reconnection->volatile_id});
  const files::Handle* handle = exchange.GetCoreSession().GetHandles().Find(file.handle_id);
  if (handle == nullptr) return std::nullopt;
  const bool can_write =
      HasAny(files::GetAccessClasses(GetDataAccess(*handle)), locking::Access::kWrite);
  const records::LeaseEntry* lease = handle->claim->lease;
  const bool may_cache_writes = can_write && lease != nullptr && lease->lease.MayHaveCachedWrites();
  return HandleTags{.grant_id = may_cache_writes ? file.grant_id : files::kNoGrantId,
                    .identity_tag = HashFileIdentity(file.info),
                    .can_write = can_write};
}

bool AcknowledgePendingBreak(const Exchange& exchange, const records::LeaseKey& key,
                             Caching retained) {
  ReconnectionState& state = *exchange.chain.session->reconnection_state;
  const auto probe = state.pending_probes.find(key);
  if (retained == kUnbrokenState && probe != state.pending_probes.end()) {
    probe->second.is_acknowledged = true;
    state.break_progress.NotifyAll();
  }
  const auto pending = state.pending_breaks.find(key);
  // An acknowledgement with any caching answers a probe, which may have ended.
  if (pending == state.pending_breaks.end() || retained != Caching::kNone)
    return retained == kUnbrokenState || probe != state.pending_probes.end();
  pending->second.is_acknowledged = true;
  state.break_progress.NotifyAll();
  // Linux has applied the break to its open in progress, which would get no caching. It ignores
  // this epoch for a handle that it has.
  sessions::Session& session = exchange.GetCoreSession();
  if (!session.GetClientCaches().KnowsCache(key)) {
    exchange.connection.SendLeaseBreak(session.GetId(), {},
                                       {{key, Caching::kNone, /*epoch=*/0}, kUnbrokenState});
  }
  return true;
}

}  // namespace godwit::frontend::smb
