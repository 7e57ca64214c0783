#pragma once

// The layout of a recycle bin, #recycle/USER-UID/DATE/PATH, and what clients may do in it. Nothing
// here does I/O. See journal/recycle-bin.md.

#include <optional>
#include <string>
#include <string_view>

#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

inline constexpr std::string_view kRecycleBinName = "#recycle";

// The mode bit that distinguishes a bin from another directory of that name. Linux ignores
// set-user-ID on a directory, no client can set it, and every lookup has it.
inline constexpr std::uint32_t kRecycleBinMarker = kSetIdBits & ~kSetGroupIdBit;

bool IsRecycleBinName(std::string_view name);
bool HasRecycleBinMarker(std::string_view name, const FileMetadata& file);

// `path` is absolute and as stored. Release 0.4.0 set no marker, so the name suffices in the top
// directory of a tree that has a bin.
bool IsRecycleBin(const Tree& tree, std::string_view path, const FileMetadata& file);

// Returns true for a bin that a listing of `directory_path` omits: any below the tree's top
// directory. A recursive deletion would otherwise destroy what it has just put there.
bool IsUnlistedRecycleBin(const Tree& tree, std::string_view directory_path, std::string_view name,
                          const FileMetadata& file);

// A name can be reused, and the UID cannot.
std::string FormatUserDirectoryName(std::string_view user_name, std::uint32_t uid);
std::optional<std::uint32_t> ParseUserDirectoryName(std::string_view name);

std::string FormatDateDirectoryName(WallTime time);
bool IsDateDirectoryName(std::string_view name);

// Returns `name` for a `collision_count` of zero. The others keep its extension, with which a
// desktop opens the file.
std::string MakeRecycledName(std::string_view name, std::uint64_t file_id, int collision_count);

// A path relative to a bin.
struct RecycleBinPath {
  // The values count the names in the path.
  enum class Level : std::uint8_t { kBin, kUser, kDate, kEntry };

  Level level = Level::kBin;
  std::uint32_t uid = 0;  // Except for kBin.
};

// `path` is "", or starts with '/'. Returns nullopt for what the directory had before it became a
// bin.
std::optional<RecycleBinPath> ParseRecycleBinPath(std::string_view path);

// Returns the most that the user gets to `location` because it is in a bin.
AccessMask GetRecycleBinLimit(const Tree& tree, const Location& location);

}  // namespace godwit::files
