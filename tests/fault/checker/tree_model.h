#pragma once

// The sequential specification of a kTree: what each request does to it, and how it is answered.

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "fault/history/operation.h"

namespace godwit::fault {

// The data of a file. A field without a value can have any, because a client's changes of it were
// not confirmed as saved.
struct FileState {
  std::optional<std::uint8_t> size;
  std::optional<std::uint16_t> time;
  std::array<std::optional<Value>, kTreeSlotCount> slots;

  friend auto operator<=>(const FileState&, const FileState&) = default;
};

struct EntryState {
  bool IsPresent() const { return identity != kNoOperation; }

  OperationIndex identity = kNoOperation;  // The kOpen that created the file or directory.
  bool may_be_other_file = false;          // States with different identities were merged.
  std::optional<bool> is_uppercase;
  // Set for a deleted name, which remains until its last handle closes: at the latest at this time.
  std::optional<Time> removal_deadline;
  FileState file;  // Equal in all hard links.

  friend auto operator<=>(const EntryState&, const EntryState&) = default;
};

// By EntryIndex.
using TreeState = std::array<EntryState, kRootEntry + 1>;

TreeState CreateEmptyTree();

// A request of the client that holds the tree's guard, and what its handle's later requests show.
struct TreeChange {
  const Operation& operation;
  OperationIndex index = kNoOperation;
  bool is_saved = false;  // The close of its handle succeeded.
  Time removal_deadline;  // kDelete: see EntryState.
};

// Executes `change` and returns its status if no other handle is open. kDeletePending stands for
// any refusal: the request names a deleted entry that still has a handle.
Status ApplyChange(const TreeChange& change, TreeState& tree);

// Merges the states that have the same names and hard links. What differs between them becomes
// unknown.
std::vector<TreeState> MergeStates(const std::set<TreeState>& states);

}  // namespace godwit::fault
