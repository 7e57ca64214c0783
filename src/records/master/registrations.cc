#include "records/master/registrations.h"

namespace godwit::records {

bool Registrations::RegisterKey(const RecordKey& key) {
  if (const auto entry = registrations_.find(key); entry != registrations_.end()) {
    entry->second.is_used = true;
    return entry->second.is_acknowledged;
  }
  const std::optional<NodeId> witness = FindWitness();
  if (!witness) return true;
  registrations_.emplace(key, Registration());
  Encode(key, *outbox_.GetMessage(*witness).add_registrations());
  environment_.counters.Increment("records.registrations");
  ScheduleIdleCheck();
  return false;
}

Task<bool> Registrations::ConfirmProbe(RecordKey key, Generation generation) {
  if (generation != buckets_.GetGeneration()) co_return false;
  const std::optional<NodeId> witness = FindWitness();
  if (buckets_.GetMaster(key) != environment_.self.id || !witness) co_return true;
  const auto entry = registrations_.find(key);
  if (entry != registrations_.end() && entry->second.is_acknowledged) co_return true;

  const std::uint64_t request_id = ++last_request_id_;
  outbox_.GetMessage(*witness).set_confirmation_request(request_id);
  while (confirmed_request_id_ < request_id && generation == buckets_.GetGeneration()) {
    co_await confirmation_.Wait();
  }
  co_return generation == buckets_.GetGeneration();
}

// These need no acknowledgement: without the marker that follows them, the witness reports nothing.
void Registrations::RepeatRegistrations() {
  confirmation_.NotifyAll();
  registrations_.clear();
  const std::optional<NodeId> witness = FindWitness();
  if (!witness) return;
  claims_.VisitFiles([&](const RecordKey& key, const FileClaims& /*file*/) {
    if (buckets_.GetMaster(key) != environment_.self.id) return;
    registrations_.emplace(key, Registration{.is_acknowledged = true});
    Encode(key, *outbox_.GetMessage(*witness).add_repeated_registrations());
  });
  ScheduleIdleCheck();
}

std::vector<RecordKey> Registrations::HandleMessage(NodeId sender,
                                                    const wire::RecordMessage& message) {
  if (Generation{message.generation()} != buckets_.GetGeneration()) return {};
  for (const wire::RecordKey& key : message.repeated_registrations()) {
    witnessed_keys_.insert(Decode(key));
  }
  // Only an acknowledged registration is withdrawn, so one in the same message is the later.
  for (const wire::RecordKey& key : message.withdrawn_registrations()) {
    witnessed_keys_.erase(Decode(key));
  }
  for (const wire::RecordKey& key : message.registrations()) {
    witnessed_keys_.insert(Decode(key));
    *outbox_.GetMessage(sender).add_acknowledged_registrations() = key;
  }
  if (message.confirmation_request() != 0) {
    outbox_.GetMessage(sender).set_confirmation(message.confirmation_request());
  }
  if (message.confirmation() != 0) {
    confirmed_request_id_ = message.confirmation();
    confirmation_.NotifyAll();
  }
  std::vector<RecordKey> keys = DecodeAll(message.acknowledged_registrations());
  for (const RecordKey& key : keys) registrations_[key].is_acknowledged = true;
  return keys;
}

void Registrations::ScheduleIdleCheck() {
  if (registrations_.empty() || idle_timer_.IsPending()) return;
  idle_timer_.Start(idle_time_, [this] { WithdrawIdleRegistrations(); });
}

void Registrations::WithdrawIdleRegistrations() {
  const std::optional<NodeId> witness = FindWitness();
  if (!witness) return;
  boost::unordered::erase_if(registrations_, [&](auto& entry) {
    auto& [key, registration] = entry;
    if (std::exchange(registration.is_used, false) || !registration.is_acknowledged ||
        claims_.Find(key) != nullptr) {
      return false;
    }
    Encode(key, *outbox_.GetMessage(*witness).add_withdrawn_registrations());
    return true;
  });
  ScheduleIdleCheck();
}

}  // namespace godwit::records
