#include "sessions/continuity/handover/connection_export.h"

#include <algorithm>
#include <limits>

#include "sessions/continuity/durable_service.h"

namespace godwit::handover {
namespace {

using addresses::Admission;
using sessions::SessionPointer;

constexpr Duration kExportPollInterval = 1ms;
constexpr Duration kSyncTimeout = 2s;  // Since the latest sync has ended.
// The clients' requests would queue behind more.
constexpr std::size_t kMaxSyncCount = 32;
constexpr Duration kLogonResetDelay = 300ms;
// Most breaks end by then.
constexpr Duration kBreakInterruptionDelay = 100ms;
// An overloaded node needs longer for its backlog than any timeout that suits a blocked request. A
// failed attempt would pause its clients as well, and leave it overloaded.
constexpr Duration kProgressTimeout = 200ms;
constexpr Duration kMaxFreezeTimeout = 5s;

}  // namespace

SessionList ListConnectedSessions(const sessions::SessionManager& manager,
                                  const std::string& address) {
  SessionList sessions = manager.ListSessions();
  std::erase_if(sessions, [&](const SessionPointer& session) {
    const sessions::Attachment& attachment = session->GetAttachment();
    return attachment.is_transferable || attachment.link == nullptr ||
           sessions::GetHost(attachment.server_address) != address;
  });
  return sessions;
}

ConnectionExport::ConnectionExport(sessions::SessionManager& manager, records::LeaseTable& leases,
                                   addresses::Holder& holder, std::string address)
    : manager_(manager),
      lease_transfer_(manager, leases),
      holder_(holder),
      address_(std::move(address)) {}

Task<std::optional<SessionList>> ConnectionExport::Freeze(FreezeOptions options) {
  const Time start_time = scheduler_.GetTime();
  const Time deadline = start_time + options.timeout;
  const Time max_deadline = start_time + kMaxFreezeTimeout;
  // A session that begins later starts no open.
  const SessionList initial_sessions = ListSessions();
  const auto quiesce_requests = [&] {
    const std::size_t busy_count = connections_.Quiesce(address_);
    if (busy_count > 0 && scheduler_.GetTime() >= start_time + kBreakInterruptionDelay) {
      for (const SessionPointer& session : initial_sessions)
        session->GetOpener().InterruptBreakWaits(options.is_urgent);
    }
    if (options.can_reset_logons && scheduler_.GetTime() >= start_time + kLogonResetDelay)
      connections_.ResetBusyLogons(address_);
    return busy_count;
  };
  if (!co_await WaitUntilIdle(quiesce_requests, deadline, max_deadline)) {
    busy_session_ids_ = connections_.ListBusySessions(address_);
    Resume();
    co_return std::nullopt;
  }
  connections_.Freeze(address_);
  sessions_ = ListSessions();
  for (const SessionPointer& session : sessions_) transfer_.SetQuiesced(*session, true);
  const auto prepare_sessions = [this] {
    busy_session_ids_.clear();
    for (const SessionPointer& session : sessions_) {
      if (!transfer_.PrepareExport(*session)) busy_session_ids_.push_back(session->GetId());
    }
    return busy_session_ids_.size();
  };
  if (!co_await WaitUntilIdle(prepare_sessions, deadline, max_deadline)) {
    for (const SessionPointer& session : sessions_) transfer_.SetQuiesced(*session, false);
    Resume();
    co_return std::nullopt;
  }
  // A handshake cannot move, so those in progress get the time of the transfer to complete.
  holder_.SetAdmission(address_, Admission::kNoNewHandshake);
  co_return sessions_;
}

// Clients write meanwhile. A further pass shortens the freeze as long as it halves the remainder.
Task<> ConnectionExport::SyncFiles(Duration& duration) {
  for (std::size_t max_count = std::numeric_limits<std::size_t>::max();;) {
    const std::size_t count = co_await SyncEachFile(duration);
    if (count <= kMaxSyncCount || count > max_count) co_return;
    max_count = count / 2;
  }
}

Task<std::size_t> ConnectionExport::SyncEachFile(Duration& duration) {
  std::vector<std::pair<SessionPointer, sessions::HandleId>> handles;
  for (const SessionPointer& session : ListSessions()) {
    for (const sessions::HandleId id : session->GetHandles().ListIds())
      handles.emplace_back(session, id);
  }
  decltype(handles) syncs;
  std::size_t sync_count = 0;
  for (Time progress_time = scheduler_.GetTime();;) {
    for (; !handles.empty() && syncs.size() < kMaxSyncCount; handles.pop_back()) {
      if (!transfer_.StartSync(*handles.back().first, handles.back().second)) continue;
      syncs.push_back(handles.back());
      ++sync_count;
    }
    if (syncs.empty()) co_return sync_count;
    co_await SleepFor(scheduler_, kExportPollInterval);
    const auto has_ended = [](const auto& entry) {
      return !sessions::SessionTransfer::IsSyncing(*entry.first, entry.second);
    };
    const Time now = scheduler_.GetTime();
    if (std::erase_if(syncs, has_ended) > 0) duration += now - std::exchange(progress_time, now);
    if (now >= progress_time + kSyncTimeout) co_return 0;
  }
}

Task<bool> ConnectionExport::WaitUntilIdle(Function<std::size_t()> count_busy, Time deadline,
                                           Time max_deadline) {
  std::size_t min_count = std::numeric_limits<std::size_t>::max();
  while (const std::size_t count = count_busy()) {
    const Time now = scheduler_.GetTime();
    if (count < min_count) {
      min_count = count;
      deadline = std::max(deadline, std::min(now + kProgressTimeout, max_deadline));
    }
    if (now >= deadline) co_return false;
    co_await SleepFor(scheduler_, kExportPollInterval);
  }
  co_return true;
}

void ConnectionExport::AddToCommit(Message::Commit& commit, NodeId destination) {
  manager_.GetDurableService().GetTable().GetBackups().StoreForDestination(
      sessions::SessionTransfer::ListDurableHandles(sessions_), destination);
  leases_ = lease_transfer_.BeginExport(sessions_);
  commit.set_address(address_);
  commit.mutable_load()->set_connection_count(CountConnections());
  *commit.mutable_leases() = leases_;
}

Task<> ConnectionExport::ConfirmBackups() {
  const auto handles = sessions::SessionTransfer::ListDurableHandles(sessions_);
  co_await manager_.GetDurableService().GetTable().GetBackups().ConfirmChanges(handles);
}

void ConnectionExport::Resume() {
  lease_transfer_.CancelExport(leases_);
  for (const SessionPointer& session : sessions_) transfer_.StoreBackups(*session);
  connections_.Resume(address_);
  holder_.SetAdmission(address_, Admission::kAll);
}

void ConnectionExport::Reset() {
  connections_.Reset(address_);
  holder_.SetAdmission(address_, Admission::kAll);
}

Task<> ConnectionExport::HandleAdoption(const Message::Adopted& adopted) {
  co_await manager_.GetDurableService().GetTable().GetBackups().WithdrawAndSuspend(
      sessions::SessionTransfer::ListDurableHandles(sessions_));
  const auto& indexes = adopted.contended_lease_indexes();
  co_await lease_transfer_.BreakContendedLeases(leases_, {indexes.begin(), indexes.end()});
}

Task<std::vector<std::string>> ConnectionExport::Export(proto::handover::Leases& final_leases) {
  holder_.SetAdmission(address_, Admission::kOnlyConnected);
  lease_transfer_.FinishExport(leases_);
  final_leases = std::move(leases_);
  std::optional<std::vector<std::string>> states;
  WaitQueue completion(scheduler_);
  connections_.Export(address_, [&](std::vector<std::string> result) {
    states = std::move(result);
    completion.NotifyAll();
  });
  for (const SessionPointer& session : sessions_)
    sessions::SessionTransfer::DetachSession(*session);
  while (!states) co_await completion.Wait();
  co_return *std::move(states);
}

void ConnectionExport::HandOverAddress(std::optional<Member> successor) {
  if (successor) return holder_.HandOverAddress(address_, *successor);
  holder_.SetAdmission(address_, Admission::kAll);
}

}  // namespace godwit::handover
