#include "fault/checker/tree_answers.h"

#include <algorithm>
#include <set>
#include <vector>

namespace godwit::fault {
namespace {

using enum OperationKind;

template <typename Field>
bool MayEqual(const std::optional<Field>& field, const Field& value) {
  return !field || field == value;
}

// Returns the entries that a request can have reached by starting at `entries`, which a rename
// can move at any moment.
std::vector<std::pair<const TreeState*, EntryIndex>> FollowRenames(
    std::span<const EntryState* const> entries, std::span<const TreeState> states) {
  std::set<OperationIndex> identities;
  for (const EntryState* entry : entries) {
    if (entry->IsPresent()) identities.insert(entry->identity);
  }
  std::vector<std::pair<const TreeState*, EntryIndex>> locations;
  for (const TreeState& state : states) {
    for (EntryIndex entry = 0; entry <= kRootEntry; ++entry) {
      if (identities.contains(state[entry].identity)) locations.emplace_back(&state, entry);
    }
  }
  return locations;
}

// Returns each state that the name `entry` can have had for a request.
std::vector<const EntryState*> ResolveEntry(EntryIndex entry, std::span<const TreeState> states) {
  std::vector<const EntryState*> entries;
  for (const TreeState& state : states) entries.push_back(&state[entry]);
  if (entry < kChildCount || entry == kRootEntry) return entries;
  for (const auto& [state, directory] :
       FollowRenames(ResolveEntry(GetParentEntry(entry), states), states)) {
    entries.push_back(&(*state)[GetChildEntry(directory, entry % kChildCount)]);
  }
  return entries;
}

// The size and the time must be those of one file. They can be from different states, because one
// change can update them at different moments.
const char* CheckEntry(EntryIndex entry, const EntryInfo& info, bool has_letter_case,
                       std::span<const TreeState> states) {
  const std::vector<const EntryState*> entries = ResolveEntry(entry, states);
  const auto has_name = [&](const EntryState* state) {
    return state->IsPresent() == info.is_present &&
           (!has_letter_case || MayEqual(state->is_uppercase, info.is_uppercase));
  };
  if (std::ranges::none_of(entries, has_name)) return "stale_name";
  if (!info.is_present) return nullptr;
  std::set<OperationIndex> files_with_size;
  std::set<OperationIndex> files_with_time;
  bool may_be_one_file = false;
  for (const auto& [state, location] : FollowRenames(entries, states)) {
    const EntryState& link = (*state)[location];
    if (MayEqual(link.file.size, info.size)) files_with_size.insert(link.identity);
    if (MayEqual(link.file.time, info.time)) files_with_time.insert(link.identity);
    may_be_one_file |= link.may_be_other_file || (files_with_size.contains(link.identity) &&
                                                  files_with_time.contains(link.identity));
  }
  if (files_with_size.empty()) return "stale_size";
  return may_be_one_file && !files_with_time.empty() ? nullptr : "stale_time";
}

}  // namespace

const char* CheckHandleResult(const Operation& operation, const FileState& file) {
  if (!operation.IsSuccessful()) return nullptr;
  if (operation.kind == kRead && !MayEqual(file.slots.at(operation.slot), operation.value)) {
    return "stale_data";
  }
  if (operation.kind != kOpen) return nullptr;
  if (!MayEqual(file.size, operation.infos[0].size)) return "stale_size";
  return MayEqual(file.time, operation.infos[0].time) ? nullptr : "stale_time";
}

const char* CheckStatOrListing(const Operation& operation, std::span<const TreeState> states) {
  const EntryIndex entry = operation.tree.entry;
  if (operation.value == kMalformedValue) return "value_never_written";
  if (operation.status == Status::kDeletePending) {
    const auto is_deleted = [](const EntryState* state) { return !!state->removal_deadline; };
    const bool has_cause =
        std::ranges::any_of(ResolveEntry(entry, states), is_deleted) ||
        std::ranges::any_of(ResolveEntry(GetParentEntry(entry), states), is_deleted);
    return has_cause ? nullptr : "refusal_without_cause";
  }
  if (operation.status == Status::kObjectNameNotFound ||
      operation.status == Status::kObjectPathNotFound) {
    return CheckEntry(entry, {}, false, states);
  }
  if (!operation.IsSuccessful()) return "refusal_without_cause";
  if (operation.kind == kStat) return CheckEntry(entry, operation.infos[0], false, states);
  const char* rule = CheckEntry(entry, {.is_present = true}, false, states);
  for (EntryIndex position = 0; rule == nullptr && position < kChildCount; ++position) {
    rule = CheckEntry(GetChildEntry(entry, position), operation.infos.at(position), true, states);
  }
  return rule;
}

}  // namespace godwit::fault
