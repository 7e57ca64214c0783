#include "files/io/modification_claims.h"

#include "effects/concurrent_tasks.h"
#include "files/handles/handle_table.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Until then, each lookup of the entry reads the storage.
constexpr Duration kMaxIdleTime = 100ms;

}  // namespace

void ModificationClaims::RecordAttributeChange(const Handle& handle) {
  const auto entry = states_.find(&handle);
  if (entry == states_.end()) return;
  entry->second.has_changed_attributes = true;
  entry->second.value.reset();
}

void ModificationClaims::AdoptClaim(const Handle& handle, EntryClaim claim,
                                    std::optional<EntryValue> value) {
  claim.ReportChange(handle.parent_lease);
  State& state = states_[&handle];
  state.handle = &handle;
  // A link state can name other entries, so a handle that has one claims again.
  if (!state.claims) state.claims = std::make_shared<ClaimSet>();
  state.claims->entries.push_back(std::move(claim));
  state.value = std::move(value);
  state.value_state = ValueState::kComplete;
  MarkIdle(state);
  if (handle.is_directory || !HasAccess(handle, locking::Access::kWrite)) ReleaseClaims(handle);
}

bool ModificationClaims::NeedsCompletion(const Handle& handle) const {
  const auto entry = states_.find(&handle);
  return entry != states_.end() && entry->second.value && !entry->second.claims->is_shared &&
         entry->second.modification_count == 0 &&
         entry->second.value_state != ValueState::kComplete;
}

Task<std::optional<FileInfo>> ModificationClaims::ReadInfo(const Handle& handle, Descriptor file) {
  const std::uint64_t number = states_.at(&handle).modification_number;
  const auto metadata =
      co_await storage_.Run(GetJobKey(handle), JobLength::kShort,
                            [&](FileSystem& file_system) { return file_system.GetMetadata(file); });
  State* const state = FindUnmodifiedState(handle, number);
  if (!metadata || state == nullptr) co_return std::nullopt;
  EntryValue& value = *state->value;
  // A write clears the set-ID bits, which are part of the permissions.
  if (metadata->mode != value.metadata.mode) {
    RecordAttributeChange(handle);
    co_return std::nullopt;
  }
  value.metadata = *metadata;
  // Most new files are renamed or deleted before an open would have to compare their permissions.
  value.has_unchecked_permissions |= handle.has_created_file;
  const bool needs_comparison = value.permissions && !value.has_unchecked_permissions &&
                                !handle.tree->options.is_storage_exclusive;
  state->value_state = needs_comparison ? ValueState::kHasMetadata : ValueState::kComplete;
  co_return ToFileInfo(value.metadata, value.attributes);
}

Task<> ModificationClaims::CompleteValue(const Handle& handle, Descriptor file) {
  if (!NeedsCompletion(handle)) co_return;
  const std::uint64_t number = states_.at(&handle).modification_number;
  if (states_.at(&handle).value_state == ValueState::kOutdated) co_await ReadInfo(handle, file);
  State* state = FindUnmodifiedState(handle, number);
  if (state == nullptr || state->value_state != ValueState::kHasMetadata) co_return;
  const EntryValue value = *state->value;
  const bool is_unchanged =
      co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        return HasSamePosixPermissions(file_system, file, value.metadata, *value.permissions);
      });
  state = FindUnmodifiedState(handle, number);
  if (state == nullptr || !is_unchanged) co_return;
  state->value = value;
  state->value_state = ValueState::kComplete;
}

ModificationClaims::State* ModificationClaims::FindUnmodifiedState(
    const Handle& handle, std::uint64_t modification_number) {
  const auto entry = states_.find(&handle);
  const bool is_unmodified = entry != states_.end() && entry->second.value &&
                             entry->second.modification_number == modification_number;
  return is_unmodified ? &entry->second : nullptr;
}

void ModificationClaims::ReleaseIfIdle(const Handle& handle) {
  const auto entry = states_.find(&handle);
  if (entry == states_.end() || entry->second.is_linked() || entry->second.modification_count > 0)
    return;
  // Its sync can still fail and change the size, so only the close may store a value.
  handle.is_closing ? MarkIdle(entry->second) : ReleaseClaims(handle);
}

void ModificationClaims::ReleaseClaims(const Handle& handle) {
  const auto entry = states_.find(&handle);
  if (entry == states_.end() || entry->second.modification_count > 0) return;
  State& state = entry->second;
  // A failed sync can have changed the size since it was read.
  const bool is_current =
      state.value_state == ValueState::kComplete && handle.sync_status == Status::kSuccess;
  if (state.value && is_current && HasCurrentClaims(state) && !state.claims->is_shared)
    state.claims->entries.front().SetValue(*state.value);
  states_.erase(entry);
}

void ModificationClaims::RemoveHandle(const Handle& handle) {
  auto entry = unreported_writes_.lower_bound({&handle, {}});
  while (entry != unreported_writes_.end() && entry->first == &handle) {
    names_.ReportChange(entry->second, handle.parent_lease);
    entry = unreported_writes_.erase(entry);
  }
  ReleaseClaims(handle);
}

ModificationClaims::State& ModificationClaims::BeginModification(const Handle& handle,
                                                                 Modification modification) {
  State& state = states_[&handle];
  state.unlink();
  state.handle = &handle;
  ++state.modification_count;
  state.modification_number = ++modification_count_;
  state.value_state = ValueState::kOutdated;
  if (modification != Modification::kData && modification != Modification::kWrite)
    RecordAttributeChange(handle);
  if (handle.is_directory && modification == Modification::kPermissions)
    state.kind = ClaimKind::kDirectory;
  return state;
}

void ModificationClaims::ReportModification(State& state, Modification modification) {
  // Linux caches a directory's own attributes under its lease. No claim is in that record.
  if (state.handle->is_directory && modification != Modification::kUnlisted)
    names_.ReportChange(GetFileKey(*state.handle), /*spared_lease=*/{});
  for (EntryClaim& claim : state.claims->entries) {
    const std::optional<records::RecordKey> directory = claim.SuppressReport();
    if (!directory || modification == Modification::kUnlisted) continue;
    if (modification == Modification::kWrite) {
      unreported_writes_.emplace(state.handle, *directory);
    } else {
      names_.ReportChange(*directory, state.handle->parent_lease);
    }
  }
}

void ModificationClaims::EndModification(State& state) {
  if (--state.modification_count > 0) return;
  // No node can cache a path through a directory that is claimed.
  if (state.handle->is_directory) return ReleaseClaims(*state.handle);
  MarkIdle(state);
}

// Only an update that sets the names matters, but those are most.
Version ModificationClaims::GetLinkVersion(const Handle& handle) const {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  return link == nullptr || link->names.empty() ? Version{} : link->version;
}

bool ModificationClaims::HasCurrentClaims(const State& state) const {
  return state.claims && state.claimed_kind == state.kind &&
         state.link_version == GetLinkVersion(*state.handle);
}

Task<> ModificationClaims::ClaimNames(State& state) {
  const Handle& handle = *state.handle;
  while (!HasCurrentClaims(state)) {
    if (std::exchange(state.is_claiming, true)) {
      co_await progress_.Wait();
      continue;
    }
    const Version link_version = GetLinkVersion(handle);
    const ClaimKind kind = state.kind;
    // The old claims last until this assignment, since other modifications can be in progress.
    state.claims = co_await AcquireClaims(handle, kind);
    state.value.reset();
    if (state.claims->entries.size() == 1 && !state.claims->is_shared &&
        !state.has_changed_attributes)
      state.value = state.claims->entries.front().GetPreviousValue();
    if (state.value && GetIdentity(state.value->metadata) != handle.identity) state.value.reset();
    state.link_version = link_version;
    state.claimed_kind = kind;
    state.is_claiming = false;
    progress_.NotifyAll();
  }
}

Task<std::shared_ptr<ModificationClaims::ClaimSet>> ModificationClaims::AcquireClaims(
    const Handle& handle, ClaimKind kind) {
  const records::RecordKey file = GetFileKey(handle);
  std::vector<ClaimedName> names;
  for (const locking::LinkName& name : co_await ListClaimedNames(handle)) {
    names.emplace_back(records::MakeFileKey(file.file_system_id, name.parent_inode),
                       GetLastName(name.path));
  }
  const bool is_shareable = !handle.is_directory && HasAny(handle.share, locking::Access::kWrite);
  if (const auto entry = shareable_claims_.find(file);
      is_shareable && entry != shareable_claims_.end()) {
    if (const auto claims = entry->second.lock(); claims->names == names) {
      claims->is_shared = true;
      co_return claims;
    }
  }

  std::vector<Task<EntryClaim>> requests;
  requests.reserve(names.size());
  for (const auto& [directory, name] : names) {
    requests.push_back(claims_.ClaimEntry(directory, name, kind));
  }
  auto entries = co_await RunConcurrently(environment_.scheduler, std::move(requests));
  if (!is_shareable) co_return std::make_shared<ClaimSet>(std::move(entries));
  const auto delete_claims = [this, file](const ClaimSet* claims) {
    const auto entry = shareable_claims_.find(file);
    if (entry != shareable_claims_.end() && entry->second.expired()) shareable_claims_.erase(entry);
    delete claims;
  };
  const std::shared_ptr<ClaimSet> claims(new ClaimSet{std::move(entries), std::move(names)},
                                         delete_claims);
  shareable_claims_[file] = claims;
  co_return claims;
}

Task<std::vector<locking::LinkName>> ModificationClaims::ListClaimedNames(const Handle& handle) {
  std::vector<locking::LinkName> names =
      GetCandidateNames(handle, locks_.FindLinkState(*handle.claim));
  std::erase_if(names, std::mem_fn(&locking::LinkName::IsHidden));
  if (!handle.is_directory) co_return names;

  if (handle.opened_path[0] == '\0') {
    // An enclosing share has this root as an entry of a directory that this share does not know.
    const auto parent =
        co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
          return file_system.OpenRoot(ToSystemPath(GetParentPath(names.front().path)))
              .and_then([&](Descriptor directory) {
                return file_system.GetMetadata(*ScopedDescriptor(file_system, directory));
              });
        });
    if (parent) names.front().parent_inode = parent->inode;
    if (!parent || !handle.tree->root->HasDevice(parent->device) || names.front().path.empty())
      names.clear();
  }
  names.push_back({.path = kOwnEntryName, .parent_inode = handle.identity.inode});
  co_return names;
}

void ModificationClaims::MarkIdle(State& state) {
  state.idle_time = environment_.scheduler.GetTime();
  idle_states_.push_back(state);
  if (!idle_timer_.IsPending()) idle_timer_.Start(kMaxIdleTime, [this] { ReleaseIdleClaims(); });
}

void ModificationClaims::ReleaseIdleClaims() {
  // The timer's period bounds the number of its runs, however the idle times are spread.
  constexpr Duration kMinPeriod = 10ms;
  const Time now = environment_.scheduler.GetTime();
  while (!idle_states_.empty()) {
    const Duration remaining_time = idle_states_.front().idle_time + kMaxIdleTime - now;
    if (remaining_time > Duration::zero()) {
      return idle_timer_.Start(std::max(remaining_time, kMinPeriod),
                               [this] { ReleaseIdleClaims(); });
    }
    const Handle& handle = *idle_states_.front().handle;
    idle_states_.pop_front();
    if (!handle.is_closing && handle.cached_descriptor && NeedsCompletion(handle)) {
      idle_handler_(handle.cached_descriptor->handle);
    } else {
      ReleaseIfIdle(handle);
    }
  }
}

}  // namespace godwit::files
