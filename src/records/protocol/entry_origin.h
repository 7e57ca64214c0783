#pragma once

#include "base/ids.h"
#include "locking/entry_id.h"

namespace godwit::records {

// An entry ID is its origin's node ID followed by a serial number, so one node's entries are
// adjacent in a record. Every master erases an incarnation's entries in the view that declares it
// dead, which precedes all messages of its successor.
inline constexpr int kSerialNumberBits = 48;

constexpr locking::EntryId MakeEntryId(NodeId origin, std::uint64_t serial_number) {
  return locking::EntryId{std::uint64_t{ToInteger(origin)} << kSerialNumberBits | serial_number};
}

constexpr NodeId GetOrigin(locking::EntryId id) {
  return static_cast<NodeId>(ToInteger(id) >> kSerialNumberBits);
}

}  // namespace godwit::records
