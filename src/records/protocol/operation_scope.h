#pragma once

#include "locking/range_table.h"
#include "locking/scope.h"
#include "records/codec.h"

// Relates operations to scopes, which bound what a silent node may hold.
namespace godwit::records {

// That includes kLockedWrite, because a lease can follow a lock beyond the end of the file.
constexpr bool BreaksReadCaching(locking::RangeMode mode) {
  return mode != locking::RangeMode::kRead;
}

// Returns true for a client's exclusive lock, or a write under one. Its node then gets the right to
// grant kLockedWrite itself, so those writes take no message until somebody changes the size.
bool PrecedesLockedWrites(const wire::Operation& operation);

// Returns what `operation` can add to its origin's entries.
locking::Scope GetScope(const wire::Operation& operation);

// Adds what the only user of a file is likely to need next, which saves it round trips. A reader's
// scope still conflicts with no other reader.
void WidenScope(locking::Scope& scope);

// Returns true if the result of `operation` can depend on another node's entries within `bound`.
// `opens` are those that the record has.
bool HasBoundConflict(const locking::Scope& bound, const wire::Operation& operation,
                      const locking::OpenTable& opens);

// Returns true if `operation` asks for a lock that must follow one of `waiters`, which are not in
// the queue of the record's `ranges`.
bool IsBehindWaiter(const locking::WaiterQueue& waiters, const wire::Operation& operation,
                    const locking::RangeTable& ranges);

}  // namespace godwit::records
