#pragma once

#include "base/ids.h"
#include "locking/entry_id.h"

namespace godwit::records {

// An entry ID is its origin's node ID followed by a serial number, so one node's entries are
// adjacent in a record. Every master erases an incarnation's entries in the view that declares it
// dead, which precedes all messages of its successor.
inline constexpr int kSerialNumberBits = 48;

// An adoption names an entry of another node, which can have restarted meanwhile. So each
// incarnation starts at a random number in the lower half of the range.
constexpr std::uint64_t GetFirstSerialNumber(Incarnation incarnation) {
  return 1 + ToInteger(incarnation) % (std::uint64_t{1} << (kSerialNumberBits - 1));
}

constexpr locking::EntryId MakeEntryId(NodeId origin, std::uint64_t serial_number) {
  return locking::EntryId{std::uint64_t{ToInteger(origin)} << kSerialNumberBits | serial_number};
}

constexpr NodeId GetOrigin(locking::EntryId id) {
  return static_cast<NodeId>(ToInteger(id) >> kSerialNumberBits);
}

}  // namespace godwit::records
