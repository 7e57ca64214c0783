#pragma once

// Compares answers with the states of a tree. Each function returns the broken rule, or null.

#include <span>

#include "fault/checker/tree_model.h"

namespace godwit::fault {

// Checks the size and time that an open of `file` returned, or the value that a read did.
const char* CheckHandleResult(const Operation& operation, const FileState& file);

// `states` are those in which the tree can have been during `operation`.
const char* CheckStatOrListing(const Operation& operation, std::span<const TreeState> states);

}  // namespace godwit::fault
