#include "sessions/continuity/session_drainer.h"

#include <map>

#include "files/handles/handle.h"
#include "records/leases/lease_breaker.h"
#include "sessions/continuity/durable_handle.h"
#include "sessions/continuity/durable_service.h"
#include "sessions/session_manager.h"

namespace godwit::sessions {
namespace {

using records::Caching;

constexpr Duration kPreparationTimeout = 5s;
// For so long after a timeout, one client's lock delays no other client's new transaction.
constexpr Duration kPreparationPause = 15s;

bool HasWriteCaching(const records::HandleClaim& claim) {
  const std::optional<records::LeaseState> lease = records::LeaseTable::GetState(claim);
  return lease && HasAny(lease->caching, Caching::kWrite);
}

// Linux sends its cached writes after the restart. That needs the state of its file, which a stop
// stores only for a handle with write caching.
bool IsResentAfterRestart(const DurableHandlePointer& handle) {
  return handle && handle->durability.is_always_reconnected();
}

}  // namespace

bool SessionDrainer::PrepareDisconnections(Awaited awaited, Filter is_selected) {
  const Time now = manager_.context_.environment.scheduler.GetTime();
  deadline_ = deadline_.value_or(now + kPreparationTimeout);
  bool has_lock = false;
  bool has_write_caching = false;
  std::set<records::RecordKey> cached_files;
  manager_.VisitSessions([&](const Session& session) {
    if (session.state_.attachment.is_transferable || !is_selected(session)) return;
    Exclusions exclusions = session.GetCloser().GetClosingExclusions();
    for (const auto& [id, entry] : session.handles_.GetEntries()) {
      const files::Handle& handle = *entry.handle;
      if (entry.durable && entry.durable->CanReconnect()) continue;
      exclusions.AddHandle(handle);
      has_lock |= session.GetLocks().IsUnlocking(id);
      const records::HandleClaim& claim = GetDataClaim(handle);
      has_write_caching |= HasWriteCaching(claim);
      if (HasWriteCaching(claim) && !records::LeaseTable::GetState(claim)->is_breaking)
        cached_files.insert(claim.file->key);
    }
    has_lock |= exclusions.locking_count > 0 ||
                (exclusions.denying_count > 0 && awaited == Awaited::kExclusions);
  });
  if (now < *deadline_) {
    BreakWriteCaching(cached_files);
    return !has_lock && !has_write_caching;
  }
  if (awaited == Awaited::kNothing || !has_lock) return true;
  if (now >= *deadline_ + kPreparationPause) deadline_ = now + kPreparationTimeout;
  return false;
}

bool SessionDrainer::PrepareExit() {
  const Time now = manager_.context_.environment.scheduler.GetTime();
  if (!std::exchange(is_preparing_exit_, true)) deadline_ = now + kPreparationTimeout;
  bool is_complete = true;
  std::set<records::RecordKey> cached_files;
  manager_.VisitSessions([&](const Session& session) {
    for (const auto& [id, entry] : session.handles_.GetEntries()) {
      const records::HandleClaim& claim = GetDataClaim(*entry.handle);
      if (!HasWriteCaching(claim) || IsResentAfterRestart(entry.durable)) continue;
      is_complete = false;
      if (!records::LeaseTable::GetState(claim)->is_breaking) cached_files.insert(claim.file->key);
    }
  });
  // A break would close these. Another stopping node can just have disconnected their clients.
  DurableTable& table = manager_.GetDurableService().GetTable();
  for (const HandleId id : table.ListHandleIds()) {
    const DurableHandlePointer handle = table.Find(id);
    if (handle->phase == DurableHandle::Phase::kAttached || handle->claim == nullptr ||
        !HasWriteCaching(*handle->claim) || IsResentAfterRestart(handle)) {
      continue;
    }
    is_complete = false;
    cached_files.erase(handle->claim->file->key);
  }
  BreakWriteCaching(cached_files);
  return is_complete || now >= deadline_;
}

void SessionDrainer::BreakWriteCaching(const std::set<records::RecordKey>& keys) {
  records::LeaseBreaker& breaker = manager_.context_.files.GetLockService().GetLeaseBreaker();
  for (const records::RecordKey& key : keys)
    breaker.StartBreak(key, {.revoked = Caching::kWrite, .cause = Caching::kWrite}, {}, nullptr);
}

// A client with write caching sends the locks that it has granted itself, and acknowledges the
// break only afterwards.
bool SessionDrainer::ShouldDelayLock(const Session& session, HandleId handle_id) const {
  const Time now = manager_.context_.environment.scheduler.GetTime();
  if (now >= deadline_.value_or(now) || session.GetLockCount() > 0) return false;
  const files::Handle* const handle = session.GetHandles().Find(handle_id);
  const DurableHandlePointer durable = session.GetHandles().FindDurable(handle_id);
  return handle != nullptr && !HasWriteCaching(GetDataClaim(*handle)) &&
         !(durable && durable->CanReconnect());
}

std::vector<SessionPointer> SessionDrainer::DisconnectSessions(Filter is_selected) {
  std::vector<SessionPointer> sessions = manager_.ListSessions();
  std::erase_if(sessions, [&](const SessionPointer& session) {
    return session->state_.attachment.is_transferable || !is_selected(*session);
  });
  // A connection that is closed abandons every session that still refers to it, without a sync.
  std::vector<ClientLink*> links;
  std::map<ClientLink*, std::vector<SessionPointer>> sessions_by_link;
  for (const SessionPointer& session : sessions) {
    session->state_.drain_time = manager_.context_.environment.scheduler.GetTime();
    ClientLink* const link = std::exchange(session->state_.attachment.link, nullptr);
    if (link == nullptr) continue;
    if (!sessions_by_link.contains(link)) links.push_back(link);
    sessions_by_link[link].push_back(session);
    session->state_.has_closing_connection = true;
  }
  for (ClientLink* const link : links) {
    std::vector<SessionPointer>& attached = sessions_by_link[link];
    const auto address =
        closing_addresses_.insert(GetHost(attached.front()->state_.attachment.server_address));
    link->HandleDrained([this, address, attached = std::move(attached)] {
      closing_addresses_.erase(address);
      for (const SessionPointer& session : attached) {
        session->state_.has_closing_connection = false;
        session->state_.change.NotifyAll();
      }
    });
  }
  return sessions;
}

}  // namespace godwit::sessions
