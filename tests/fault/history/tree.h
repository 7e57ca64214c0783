#pragma once

// The names of a kTree object, and what a history records about them:
//
//   left/     0      left/a    6      right/a  10
//   right/    1      left/b    7      right/b  11
//   a         2
//   b         3

#include <array>
#include <cstdint>
#include <string>

namespace godwit::fault {

using EntryIndex = std::uint8_t;

inline constexpr EntryIndex kChildCount = 4;
inline constexpr EntryIndex kRootEntry = 12;
inline constexpr std::array<EntryIndex, 2> kDirectoryEntries = {0, 1};
inline constexpr std::array<EntryIndex, 6> kFileEntries = {2, 3, 6, 7, 10, 11};
inline constexpr std::array<const char*, kChildCount> kChildNames = {"left", "right", "a", "b"};
// A file of a tree has at most this many slots.
inline constexpr std::uint8_t kTreeSlotCount = 4;

constexpr bool IsDirectoryEntry(EntryIndex entry) {
  return entry < kDirectoryEntries.size() || entry == kRootEntry;
}

constexpr EntryIndex GetParentEntry(EntryIndex entry) {
  return entry < kChildCount ? kRootEntry : entry / kChildCount - 1;
}

// `position` is an index of kChildNames.
constexpr EntryIndex GetChildEntry(EntryIndex directory, EntryIndex position) {
  return directory == kRootEntry ? position : (directory + 1) * kChildCount + position;
}

// Clients set modification times that no clock shows, and number them from 1. Every other time has
// this number.
inline constexpr std::uint16_t kStorageTime = 0;

// What an answer states about one name.
struct EntryInfo {
  bool is_present = false;
  bool is_uppercase = false;  // In a listing only.
  std::uint8_t size = 0;      // In bytes; 255 stands for any larger size.
  std::uint16_t time = kStorageTime;
};

// A listing fills the element of each name's position. An open or a stat fills the first.
using EntryInfos = std::array<EntryInfo, kChildCount>;

struct TreeArguments {
  EntryIndex entry = kRootEntry;  // The name to look up, or the current name of the handle.
  EntryIndex new_entry = 0;       // kRename and kLink.
  bool is_uppercase = false;      // The letter case of the last name that the request contains.
  bool can_replace = false;       // kRename and kLink.
  std::uint16_t time = 0;         // kSetTime.
};

// Returns the path of `entry` in its tree with a leading slash, or "" for kRootEntry.
std::string FormatEntryPath(EntryIndex entry, bool is_uppercase);

}  // namespace godwit::fault
