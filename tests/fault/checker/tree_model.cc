#include "fault/checker/tree_model.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

namespace godwit::fault {
namespace {

using enum Status;

std::span<EntryState> GetChildren(TreeState& tree, EntryIndex entry) {
  if (!IsDirectoryEntry(entry)) return {};
  return std::span(tree).subspan(GetChildEntry(entry, 0), kChildCount);
}

Status CheckPath(const TreeState& tree, EntryIndex entry) {
  const EntryState& parent = tree[GetParentEntry(entry)];
  if (!parent.IsPresent()) return kObjectPathNotFound;
  return parent.removal_deadline || tree[entry].removal_deadline ? kDeletePending : kSuccess;
}

FileState TruncateFile(FileState file, std::uint8_t slot_count) {
  const auto size = static_cast<std::uint8_t>(slot_count * kSlotSize);
  // POSIX leaves open whether a truncation to the current size updates the time.
  file.time = file.size && file.size != size ? std::optional(kStorageTime) : std::nullopt;
  file.size = size;
  std::fill(file.slots.begin() + slot_count, file.slots.end(), Value{});
  return file;
}

FileState WriteSlot(FileState file, const Operation& write) {
  const auto end = static_cast<std::uint8_t>(write.slot * kSlotSize + sizeof(Value));
  if (file.size) file.size = std::max(*file.size, end);
  file.time = kStorageTime;
  file.slots.at(write.slot) = write.value;
  if (!write.IsSuccessful()) {  // Any part of it can have taken effect.
    file.size.reset();
    file.time.reset();
    file.slots.at(write.slot).reset();
  }
  return file;
}

template <typename Field>
void MergeField(std::optional<Field>& field, const std::optional<Field>& other) {
  if (field != other) field.reset();
}

void MergeFile(FileState& file, const FileState& other) {
  MergeField(file.size, other.size);
  MergeField(file.time, other.time);
  for (std::size_t slot = 0; slot < kTreeSlotCount; ++slot) {
    MergeField(file.slots[slot], other.slots[slot]);
  }
}

// A change that was not saved can be lost, but it cannot alter the fields that it leaves equal.
void UpdateFile(const TreeChange& change, FileState file, TreeState& tree) {
  if (!change.is_saved) MergeFile(file, tree[change.operation.tree.entry].file);
  const OperationIndex identity = tree[change.operation.tree.entry].identity;
  for (EntryState& link : tree) {
    if (link.identity == identity) link.file = file;
  }
}

Status OpenEntry(const TreeChange& change, TreeState& tree) {
  const Operation& open = change.operation;
  if (const Status status = CheckPath(tree, open.tree.entry); status != kSuccess) return status;
  EntryState& entry = tree[open.tree.entry];
  if (entry.IsPresent()) {
    if (open.disposition == Disposition::kCreate) return kObjectNameCollision;
    if (open.disposition == Disposition::kOverwriteIf) {
      UpdateFile(change, TruncateFile(entry.file, 0), tree);
    }
    return kSuccess;
  }
  if (open.disposition == Disposition::kOpen) return kObjectNameNotFound;
  entry = {.identity = change.index, .is_uppercase = open.tree.is_uppercase};
  if (!IsDirectoryEntry(open.tree.entry)) {
    entry.file = TruncateFile({}, 0);
    entry.file.time = kStorageTime;
  }
  return kSuccess;
}

Status AssignName(const Operation& operation, TreeState& tree) {
  const TreeArguments& names = operation.tree;
  if (const Status status = CheckPath(tree, names.new_entry); status != kSuccess) return status;
  EntryState& target = tree[names.new_entry];
  // A link keeps the letter case of the name that it replaces, which may be a deleted one.
  const std::optional<bool> is_uppercase =
      operation.kind == OperationKind::kLink && names.can_replace ? target.is_uppercase
                                                                  : names.is_uppercase;
  if (names.new_entry != names.entry) {
    if (target.IsPresent() && !names.can_replace) return kObjectNameCollision;
    if (target.IsPresent() && IsDirectoryEntry(names.new_entry)) return kAccessDenied;
    target = tree[names.entry];
    if (operation.kind == OperationKind::kRename) {
      tree[names.entry] = {};
      std::ranges::swap_ranges(GetChildren(tree, names.entry), GetChildren(tree, names.new_entry));
    }
  }
  target.is_uppercase = is_uppercase;
  return kSuccess;
}

Status DeleteEntry(const TreeChange& change, TreeState& tree) {
  const EntryIndex entry = change.operation.tree.entry;
  if (std::ranges::any_of(GetChildren(tree, entry), &EntryState::IsPresent)) {
    return kDirectoryNotEmpty;
  }
  tree[entry].removal_deadline = change.removal_deadline;
  return kSuccess;
}

void MergeEntry(EntryState& entry, const EntryState& other) {
  entry.removal_deadline = std::max(entry.removal_deadline, other.removal_deadline);
  entry.may_be_other_file |= other.may_be_other_file || other.identity != entry.identity;
  MergeField(entry.is_uppercase, other.is_uppercase);
  MergeFile(entry.file, other.file);
}

// For each name: the first name of its file or -1, and whether it is deleted.
using TreeShape = std::vector<std::pair<std::ptrdiff_t, bool>>;

TreeShape GetShape(const TreeState& state) {
  TreeShape shape;
  shape.reserve(state.size());
  for (const EntryState& entry : state) {
    const auto* first_link = std::ranges::find(state, entry.identity, &EntryState::identity);
    shape.emplace_back(entry.IsPresent() ? first_link - state.data() : -1,
                       entry.removal_deadline.has_value());
  }
  return shape;
}

}  // namespace

std::vector<TreeState> MergeStates(const std::set<TreeState>& states) {
  std::vector<TreeState> merged_states;
  std::map<TreeShape, std::size_t> indices;
  for (const TreeState& state : states) {
    const auto [position, is_new] = indices.emplace(GetShape(state), merged_states.size());
    if (is_new) merged_states.push_back(state);
    for (EntryIndex entry = 0; entry < kRootEntry; ++entry) {
      MergeEntry(merged_states[position->second][entry], state[entry]);
    }
  }
  return merged_states;
}

TreeState CreateEmptyTree() {
  TreeState tree;
  tree[kRootEntry].identity = kNoOperation - 1;
  return tree;
}

Status ApplyChange(const TreeChange& change, TreeState& tree) {
  const Operation& operation = change.operation;
  if (operation.kind == OperationKind::kOpen) return OpenEntry(change, tree);
  if (operation.kind == OperationKind::kClose) return kSuccess;
  if (!tree[operation.tree.entry].IsPresent()) return kObjectNameNotFound;
  FileState file = tree[operation.tree.entry].file;
  switch (operation.kind) {
    case OperationKind::kRename:
    case OperationKind::kLink:
      return AssignName(operation, tree);
    case OperationKind::kDelete:
      return DeleteEntry(change, tree);
    case OperationKind::kWrite:
      UpdateFile(change, WriteSlot(file, operation), tree);
      return kSuccess;
    case OperationKind::kSetSize:
      UpdateFile(change, TruncateFile(file, operation.slot), tree);
      return kSuccess;
    case OperationKind::kSetTime:
      file.time = operation.tree.time;
      UpdateFile(change, file, tree);
      return kSuccess;
    default:
      return kSuccess;
  }
}

}  // namespace godwit::fault
