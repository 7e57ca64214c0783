#include "records/directories/lock_client.h"

#include <algorithm>

#include "effects/interruption.h"
#include "records/directories/lock_scope.h"

namespace godwit::names {

Lock& Lock::operator=(Lock&& other) noexcept {
  std::swap(client_, other.client_);
  std::swap(id_, other.id_);
  return *this;
}

Lock::~Lock() {
  if (client_ != nullptr) client_->ReleaseLock(id_);
}

Task<Result<LockClient::GrantedLocks>> LockClient::AcquireLocks(
    const DirectoryId& directory, std::uint64_t first_id, std::span<const LockRequest> requests,
    Duration max_age) {
  const records::Epoch epoch = buckets_.GetEpoch();
  const bool is_master = buckets_.GetMaster(directory.key) == environment_.self.id;
  PendingRequest pending(environment_.scheduler);
  GrantedLocks granted(requests.size());  // Until the grant, its destruction cancels the request.
  wire::Request& message = outbox_.AddRequest(directory, "");
  message.set_id(first_id);
  message.mutable_lock()->set_max_age(static_cast<std::uint64_t>(max_age.count()));
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const auto& [key, spellings, mode, is_nonblocking, ignores_unbounded_nodes] = requests[index];
    message.mutable_lock()->set_ignores_unbounded_nodes(ignores_unbounded_nodes);
    message.mutable_lock()->set_is_nonblocking(is_nonblocking);
    wire::Request::Lock::Item& item = *message.mutable_lock()->add_items();
    item.set_key(key);
    item.mutable_spellings()->Add(spellings.begin(), spellings.end());
    item.set_is_exclusive(mode == LockMode::kExclusive);
    Lock& lock = granted[index].first;
    lock.client_ = this;
    lock.id_ = first_id + index;
    LockState& state = locks_[lock.id_] = {directory, key, item.is_exclusive(), epoch, &pending};
    SetRegistered(state, is_master);
  }
  if (is_master) StartConfirmation(first_id);

  Interruption* const interruption = co_await GetInterruption();
  bool is_interrupted = false;
  const InterruptionMonitor monitor(interruption, [&] {
    is_interrupted = true;
    pending.progress.NotifyAll();
  });
  while (true) {
    if (!buckets_.IsCurrent(directory.key, epoch) || pending.confirmation == false)
      co_return Fail(Status::kRetry);
    if (pending.confirmation && pending.answers.size() == requests.size()) break;
    if (std::exchange(is_interrupted, false) && interruption->IsRequested())
      co_return Fail(Status::kWithdrawn);
    co_await pending.progress.Wait();
  }
  for (std::size_t index = 0; index < requests.size(); ++index) {
    locks_.at(first_id + index).request = nullptr;
    Answer& answer = granted[index].second = std::move(pending.answers[index]);
    answer.stamp.epoch = answer.first_stamp.epoch = epoch;
  }
  environment_.counters.Increment("names.locks");
  co_return granted;
}

Task<> LockClient::AnnounceLock(const Lock& lock) {
  LockState& state = locks_.at(lock.id_);
  const std::set<NodeId>& informed_nodes = state.informed_nodes.emplace();
  for (const NodeId node : buckets_.GetMasters())
    AddAnnouncement(lock.id_, state, outbox_.GetMessage(node));
  // Two members that are absent without their knowledge could later serve a takeover together.
  const auto is_covered = [&](Member member) {
    return informed_nodes.contains(member.id) || bounds_.IsComplete(member.id);
  };
  while (!std::ranges::all_of(buckets_.GetMembers(), is_covered)) co_await acknowledgement_.Wait();
}

void LockClient::HandleAcknowledgement(NodeId sender, std::uint64_t id) {
  const auto lock = locks_.find(id);
  if (lock == locks_.end()) return;
  lock->second.informed_nodes.value().insert(sender);
  acknowledgement_.NotifyAll();
}

void LockClient::AddAnnouncement(std::uint64_t id, const LockState& lock,
                                 wire::NamesMessage& message) {
  wire::Announcement& announcement = *message.add_announcements();
  announcement.set_lock_id(id);
  EncodeDirectory(lock.directory, *announcement.mutable_directory());
  announcement.set_key(lock.key);
}

void LockClient::HandleReply(const wire::Reply& reply) {
  const auto lock = locks_.find(reply.id());
  if (lock == locks_.end() || lock->second.request == nullptr) return;
  lock->second.request->answers.push_back(DecodeAnswer(reply, environment_.scheduler.GetTime()));
  lock->second.request->progress.NotifyAll();
}

void LockClient::HandleBucketChange(Outbox::Report& report) {
  acknowledgement_.NotifyAll();
  for (auto& [id, lock] : locks_) {
    if (lock.informed_nodes) {
      for (const NodeId node : buckets_.GetMasters()) AddAnnouncement(id, lock, report[node]);
    }
    if (buckets_.IsCurrent(lock.directory.key, lock.epoch)) continue;
    if (lock.request != nullptr) {
      lock.request->progress.NotifyAll();
      continue;
    }
    environment_.counters.Increment("names.restored_locks");
    lock.epoch = buckets_.GetEpoch();
    SetRegistered(lock, buckets_.GetMaster(lock.directory.key) == environment_.self.id);
    wire::Request& request = outbox_.AddRequest(report, lock.directory, "");
    request.set_id(id);
    request.mutable_lock()->set_is_restored(true);
    wire::Request::Lock::Item& item = *request.mutable_lock()->add_items();
    item.set_key(lock.key);
    item.set_is_exclusive(lock.is_exclusive);
  }
}

// The confirmation also shows that the value in the grant was current after the request began.
void LockClient::StartConfirmation(std::uint64_t id) {
  locks_.at(id).request->confirmation.reset();
  registrations_.ConfirmMastership([this, id](bool is_confirmed) {
    const auto lock = locks_.find(id);
    if (lock == locks_.end()) return;
    lock->second.request->confirmation = is_confirmed;
    lock->second.request->progress.NotifyAll();
  });
}

void LockClient::SetRegistered(LockState& lock, bool is_registered) {
  if (std::exchange(lock.is_registered, is_registered) == is_registered) return;
  const records::RecordKey key = MakeScopeKey(lock.directory.key, lock.key);
  RegisteredCounts& counts = registered_counts_[key];
  const auto get_scope = [&counts] {
    return counts.lock_count == 0 ? locking::Scope() : MakeScope(counts.exclusive_count > 0);
  };
  const locking::Scope previous_scope = get_scope();
  is_registered ? ++counts.lock_count : --counts.lock_count;
  if (lock.is_exclusive) is_registered ? ++counts.exclusive_count : --counts.exclusive_count;
  if (get_scope() != previous_scope) registrations_.PinScope(key, get_scope());
  if (counts.lock_count == 0) registered_counts_.erase(key);
}

void LockClient::ReleaseLock(std::uint64_t id) {
  LockState lock = std::move(locks_.extract(id).mapped());
  SetRegistered(lock, false);
  if (lock.informed_nodes) {
    for (const Member member : buckets_.GetMembers())
      outbox_.GetMessage(member.id).add_announcements()->set_lock_id(id);
  }
  if (!buckets_.IsCurrent(lock.directory.key, lock.epoch)) return;
  wire::Request::Unlock& unlock = *outbox_.AddRequest(lock.directory, lock.key).mutable_unlock();
  unlock.set_lock_id(id);
  unlock.set_is_cancel(lock.request != nullptr);
}

}  // namespace godwit::names
