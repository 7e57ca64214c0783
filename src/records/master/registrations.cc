#include "records/master/registrations.h"

#include <algorithm>

#include "records/protocol/operation_scope.h"

namespace godwit::records {

bool Registrations::RegisterScope(const RecordKey& key, const locking::Scope& scope,
                                  bool is_only_user) {
  Registration& registration = registrations_[key];
  registration.is_used = true;
  registration.used_scope.AddScope(scope);
  if (!registration.scope.Covers(scope)) {
    registration.scope.AddScope(scope);
    if (is_only_user) WidenScope(registration.scope);
    registration.is_widened |= is_only_user;
    SendRegistration(key, registration.scope);
    registration.serial_number = RequestAcknowledgement();
    environment_.counters.Increment("records.registrations");
    ScheduleIdleCheck();
  }
  if (IsAcknowledged(registration.serial_number)) return true;
  waiting_keys_.emplace(registration.serial_number, key);
  return false;
}

bool Registrations::IsWidened(const RecordKey& key) const {
  const auto entry = registrations_.find(key);
  return entry != registrations_.end() && entry->second.is_widened;
}

// Coalesced ranges can make `scope` exceed the previous one, so it needs an acknowledgement too.
void Registrations::ReplaceScope(const RecordKey& key, locking::Scope scope) {
  SendRegistration(key, scope);
  registrations_[key] = {
      .scope = scope, .serial_number = RequestAcknowledgement(), .used_scope = std::move(scope)};
}

bool Registrations::CanNarrow(const RecordKey& key) const {
  const auto entry = registrations_.find(key);
  const FileClaims* file = claims_.Find(key);
  return entry != registrations_.end() && IsAcknowledged(entry->second.serial_number) &&
         (file == nullptr || !file->HasTransfer());
}

void Registrations::NarrowScope(const RecordKey& key, locking::Scope scope) {
  if (const FileClaims* file = claims_.Find(key)) scope.AddScope(file->GetScope());
  Registration& registration = registrations_.at(key);
  if (scope == registration.scope || !registration.scope.Covers(scope)) return;
  SendRegistration(key, scope);
  registration.is_widened = false;
  registration.scope = registration.used_scope = std::move(scope);
  environment_.counters.Increment("records.registrations_narrowed");
}

void Registrations::WithdrawUnclaimedScope(const RecordKey& key) {
  if (claims_.Find(key) == nullptr && registrations_.erase(key) != 0) SendRegistration(key, {});
}

void Registrations::RestoreScope(const RecordKey& key, const locking::Scope& scope) {
  Registration& registration = registrations_[key];
  registration.scope.AddScope(scope);
  registration.used_scope.AddScope(scope);
  registration.serial_number = last_serial_number_ + 1;  // RepeatRegistrations requests that.
}

void Registrations::PinScope(const RecordKey& key, locking::Scope scope) {
  if (scope.IsEmpty()) {
    pinned_scopes_.erase(key);
  } else {
    pinned_scopes_.insert_or_assign(key, std::move(scope));
  }
  const auto entry = registrations_.find(key);
  SendRegistration(key, entry != registrations_.end() ? entry->second.scope : locking::Scope());
}

void Registrations::ConfirmMastership(ConfirmationHandler handler) {
  if (IsSoleMember()) return handler(true);
  confirmations_.emplace(RequestAcknowledgement(), std::move(handler));
}

void Registrations::HandleChange() {
  if (buckets_.GetLastMoveEpoch() == buckets_.GetEpoch()) {
    witness_.reset();
    acknowledged_serial_number_ = usable_serial_number_;
    boost::unordered::erase_if(
        registrations_, [this](const auto& entry) { return buckets_.HasJustMoved(entry.first); });
  }
  for (auto& [number, handler] : std::exchange(confirmations_, {})) handler(false);
}

// A scope that the previous witness has acknowledged stays usable. That node retains it until the
// commit, for which the new witness needs the marker that follows these registrations.
void Registrations::RepeatRegistrations() {
  if (witness_epoch_ >= buckets_.GetLastMoveEpoch()) return;
  witness_epoch_ = buckets_.GetEpoch();
  witness_ = buckets_.FindWitness(environment_.self.id);
  for (const auto& [key, scope] : pinned_scopes_) SendRegistration(key, {});
  for (const auto& [key, registration] : registrations_) SendRegistration(key, registration.scope);
  RequestAcknowledgement();
  ScheduleIdleCheck();
}

std::vector<RecordKey> Registrations::HandleActivation() {
  if (IsSoleMember()) acknowledged_serial_number_ = last_serial_number_;
  if (!IsSoleMember() && !(witness_ && buckets_.IsActive(*witness_))) return {};
  usable_serial_number_ = acknowledged_serial_number_;
  while (!confirmations_.empty() && IsAcknowledged(confirmations_.begin()->first)) {
    confirmations_.extract(confirmations_.begin()).mapped()(true);
  }
  std::vector<RecordKey> keys;
  while (!waiting_keys_.empty() && IsAcknowledged(waiting_keys_.begin()->first)) {
    const RecordKey key = waiting_keys_.extract(waiting_keys_.begin()).mapped();
    if (keys.empty() || keys.back() != key) keys.push_back(key);
  }
  return keys;
}

std::vector<RecordKey> Registrations::HandleMessage(NodeId sender,
                                                    const wire::RecordMessage& message) {
  const bool has_items = !message.registrations().empty() || message.registration_number() != 0 ||
                         message.acknowledged_registration_number() != 0;
  if (!has_items || !buckets_.HasSamePresence(sender, Epoch{message.epoch()})) return {};
  for (const wire::KeyScope& item : message.registrations()) {
    bounds_.SetRegistration(sender, DecodeKey(item), DecodeScope(item));
  }
  if (message.registration_number() != 0) {
    outbox_.GetMessage(sender).set_acknowledged_registration_number(message.registration_number());
  }
  if (message.acknowledged_registration_number() == 0) return {};
  acknowledged_serial_number_ = message.acknowledged_registration_number();
  return HandleActivation();
}

bool Registrations::IsSoleMember() const {
  return buckets_.GetMembers().size() == 1 && buckets_.IsActivated();
}

std::uint64_t Registrations::RequestAcknowledgement() {
  ++last_serial_number_;
  if (witness_) outbox_.GetMessage(*witness_).set_registration_number(last_serial_number_);
  return last_serial_number_;
}

void Registrations::SendRegistration(const RecordKey& key, locking::Scope scope) {
  if (!witness_) return;
  const auto pinned = pinned_scopes_.find(key);
  if (pinned != pinned_scopes_.end()) scope.AddScope(pinned->second);
  Encode(key, scope, *outbox_.GetMessage(*witness_).add_registrations());
}

void Registrations::ScheduleIdleCheck() {
  if (!registrations_.empty()) idle_timer_.Start();
}

void Registrations::StartIdleCheck() {
  std::vector<RecordKey> keys;
  keys.reserve(registrations_.size());
  for (const auto& [key, registration] : registrations_) keys.push_back(key);
  idle_sweep_.Start(std::move(keys));
  ScheduleIdleCheck();
}

void Registrations::ReduceIdleRegistration(const RecordKey& key) {
  const auto entry = registrations_.find(key);
  if (entry == registrations_.end()) return;
  Registration& registration = entry->second;
  const bool is_used = std::exchange(registration.is_used, false);
  locking::Scope used_scope = std::exchange(registration.used_scope, {});
  if (const FileClaims* file = claims_.Find(key)) {
    NarrowRegistration(*file, std::move(used_scope), registration);
  } else if (!is_used) {
    SendRegistration(key, {});
    registrations_.erase(entry);
  }
}

void Registrations::NarrowRegistration(const FileClaims& file, locking::Scope used_scope,
                                       Registration& registration) {
  // The claims lack the waiters, and the ranges of an adoption in progress.
  if (std::ranges::any_of(file.handles, &HandleClaim::pending_request_count) ||
      file.HasTransfer()) {
    return;
  }
  locking::Scope needed = std::move(used_scope);
  needed.AddScope(file.GetScope());
  if (registration.is_widened) WidenScope(needed);
  if (needed.Covers(registration.scope) || !registration.scope.Covers(needed)) return;
  SendRegistration(file.key, registration.scope = std::move(needed));
}

}  // namespace godwit::records
