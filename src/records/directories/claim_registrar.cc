#include "records/directories/claim_registrar.h"

#include "records/directories/lock_scope.h"

namespace godwit::names {
namespace {

// A registration outlasts its claims by up to this time, so that a release sends no message.
constexpr Duration kIdleTime = 500ms;

}  // namespace

void ClaimRegistrar::AddClaim(const records::RecordKey& directory) {
  Directory& entry = directories_[directory];
  ++entry.claim_count;
  UpdateRegistration(directory, entry);
}

void ClaimRegistrar::RemoveClaim(const records::RecordKey& directory) {
  const auto entry = directories_.find(directory);
  if (--entry->second.claim_count > 0) return;
  if (!entry->second.is_registered) {
    directories_.erase(entry);
  } else if (!idle_timer_.IsPending()) {
    idle_timer_.Start(kIdleTime, [this] { UpdateAllRegistrations(); });
  }
}

void ClaimRegistrar::UpdateRegistration(const records::RecordKey& key, Directory& directory) {
  const bool is_needed = directory.claim_count > 0 && buckets_.GetMaster(key) == self_;
  if (std::exchange(directory.is_registered, is_needed) != is_needed)
    registrations_.PinScope(MakeClaimScopeKey(key),
                            is_needed ? MakeClaimScope() : locking::Scope());
}

void ClaimRegistrar::UpdateAllRegistrations() {
  for (auto& [key, directory] : directories_) UpdateRegistration(key, directory);
  absl::erase_if(directories_, [](const auto& entry) { return entry.second.claim_count == 0; });
}

}  // namespace godwit::names
