#include "frontend/smb/linux_client/linux_handles.h"

#include <algorithm>

#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_handle.h"

namespace godwit::frontend::smb {
namespace {

sessions::DurableHandlePointer FindDurableHandle(const Exchange& exchange) {
  auto handle = exchange.GetCoreSession().GetHandles().FindDurable(*exchange.chain.handle_id);
  return handle && handle->claim != nullptr ? handle : nullptr;
}

const ReconnectionState::Relock* FindRelock(const Exchange& exchange) {
  const auto& handles = exchange.chain.session->reconnection_state->relocking_handles;
  const auto handle = handles.find(*exchange.chain.handle_id);
  return handle != handles.end() && handle->second.process_id == exchange.header.process_id
             ? &handle->second
             : nullptr;
}

}  // namespace

bool PrecedesReconnection(const Exchange& exchange, const FileId& file_id) {
  const Command command = exchange.header.GetCommand();
  return (command == Command::kFlush || command == Command::kLock) &&
         !exchange.chain.session->OwnsFileId(file_id) &&
         !exchange.header.HasFlag(Header::kRelated) && exchange.IsFromLinux() &&
         exchange.chain.session->reconnection_state->has_predecessor && DecodeHandleTags(file_id);
}

Task<FileId> WaitForReconnection(const Exchange& exchange, FileId file_id) {
  const SmbSession& session = *exchange.chain.session;
  const ReconnectionState& state = *session.reconnection_state;
  Scheduler& clock = exchange.connection.GetServer().environment.serving_clock;
  // Each use of a descriptor that has failed is a further reconnection.
  const Time deadline = clock.GetTime() + ReconnectionState::kReplayPeriod;
  while (session.IsEstablished() && exchange.connection.IsOpen() && clock.GetTime() < deadline) {
    sessions::HandleId handle_id = GetHandleId(file_id);
    if (const auto entry = state.replaced_handles.find(handle_id);
        entry != state.replaced_handles.end()) {
      handle_id = entry->second;
    }
    if (session.core->GetHandles().Contains(handle_id)) co_return session.GetFileId(handle_id);
    const Time now = clock.GetTime();
    constexpr Duration kTimeout = ReconnectionState::kReconnectionTimeout;
    if (now >= state.last_reconnection_time + kTimeout &&
        now + ReconnectionState::kReplayPeriod - kTimeout >= state.replay_deadline) {
      break;
    }
    co_await SleepFor(clock, records::kReconnectionPollInterval);
  }
  co_return file_id;
}

bool HasAppliedLocks(const Exchange& exchange, const FileId& file_id,
                     std::span<const files::LockElement> elements) {
  if (!PrecedesReconnection(exchange, file_id) && FindRelock(exchange) == nullptr) return false;
  const sessions::DurableHandlePointer handle = FindDurableHandle(exchange);
  if (!handle || elements.empty()) return false;
  const auto locks = handle->ListLocks();
  return std::ranges::all_of(elements, [&locks](const files::LockElement& element) {
    const bool is_unlock = (element.flags & files::LockElement::kUnlock) != 0;
    const bool is_shared = (element.flags & files::LockElement::kShared) != 0;
    return is_unlock != std::ranges::any_of(locks, [&](const locking::RangeLock& lock) {
             return lock.range == element.range &&
                    (is_unlock || is_shared == (lock.mode == locking::RangeMode::kShared));
           });
  });
}

Task<> BeginLockChange(const Exchange& exchange) {
  const ReconnectionState::Relock* relock = FindRelock(exchange);
  if (relock == nullptr || co_await exchange.GetCoreSession().GetClientCaches().HasOnlyOwnLocks(
                               *exchange.chain.handle_id, relock->lost_grant_id)) {
    co_return;
  }
  exchange.connection.GetServer().environment.counters.Increment("smb.interrupted_locks");
  if (const auto handle = FindDurableHandle(exchange))
    handle->durability.set_has_interrupted_lock(true);
}

Task<> EndLockChange(const Exchange& exchange, Status status) {
  if (status == Status::kLockNotGranted && FindRelock(exchange) != nullptr) {
    exchange.connection.GetServer().environment.counters.Increment("smb.lost_locks");
    std::ignore = co_await exchange.GetCoreSession().GetCloser().Close(*exchange.chain.handle_id);
  }
  const auto handle = FindDurableHandle(exchange);
  if (handle && handle->durability.has_interrupted_lock() && handle->ListLocks().empty())
    handle->durability.set_has_interrupted_lock(false);
}

bool UsesInterruptedLock(const Exchange& exchange) {
  using enum Command;
  const Command command = exchange.header.GetCommand();
  if (!exchange.chain.session->reconnection_state->has_predecessor ||
      (command != kRead && command != kWrite && command != kFlush && command != kSetInfo &&
       command != kIoctl)) {
    return false;
  }
  const auto handle = FindDurableHandle(exchange);
  if (!handle || !handle->durability.has_interrupted_lock()) return false;
  // Writes from before the loss precede the acknowledgement of the replacement's break. The file
  // service refuses them if another client has changed the file.
  const records::LeaseEntry* lease = handle->claim->lease;
  return command != kWrite || lease == nullptr || !lease->lease.MayHaveCachedWrites();
}

}  // namespace godwit::frontend::smb
