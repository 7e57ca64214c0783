#include "records/directories/directory_registrar.h"

namespace godwit::names {
namespace {

// A registration outlasts its uses by up to this time, so that a release sends no message.
constexpr Duration kIdleTime = 500ms;

}  // namespace

void DirectoryRegistrar::AddUse(const records::RecordKey& directory) {
  Directory& entry = directories_[directory];
  ++entry.use_count;
  UpdateRegistration(directory, entry);
}

void DirectoryRegistrar::RemoveUse(const records::RecordKey& directory) {
  const auto entry = directories_.find(directory);
  if (--entry->second.use_count > 0) return;
  if (!entry->second.is_registered) {
    directories_.erase(entry);
  } else if (!idle_timer_.IsPending()) {
    idle_timer_.Start(kIdleTime, [this] { UpdateAllRegistrations(); });
  }
}

void DirectoryRegistrar::UpdateRegistration(const records::RecordKey& key, Directory& directory) {
  const bool is_needed = directory.use_count > 0 && buckets_.GetMaster(key) == self_;
  if (std::exchange(directory.is_registered, is_needed) != is_needed)
    registrations_.PinScope(MakeUseKey(key, use_), is_needed ? MakeUseScope() : locking::Scope());
}

void DirectoryRegistrar::UpdateAllRegistrations() {
  for (auto& [key, directory] : directories_) UpdateRegistration(key, directory);
  absl::erase_if(directories_, [](const auto& entry) { return entry.second.use_count == 0; });
}

}  // namespace godwit::names
