#pragma once

// Translates the storage's POSIX results to their Windows equivalents.

#include "effects/file_system.h"
#include "file_store/types.h"

namespace godwit::files {

// Its absence can be the read-only attribute; see StoredAttributes.
inline constexpr std::uint32_t kOwnerWriteBit = 0200;

inline constexpr std::uint32_t kStickyBit = 01000;
inline constexpr std::uint32_t kSetGroupIdBit = 02000;
inline constexpr std::uint32_t kSetIdBits = 06000;

// A new regular file has this mode bit until its creator's open is granted. Linux ignores the bit
// on such a file, so one that a crash has left, or that is set for another reason, costs time only.
inline constexpr std::uint32_t kCreationMarker = kStickyBit;

// The permission bits of a new entry until its security descriptor is stored. Nobody can enter such
// a directory. A daemon that does not run as root recognizes such a file by its execute bit.
inline constexpr std::uint32_t kIncompleteMode = 0600;
inline constexpr std::uint32_t kUnprivilegedIncompleteFileMode = 0700;

// Distinguishes the files that have had one inode number, if the storage records birth times.
struct FileIdentity {
  std::uint64_t inode = 0;
  WallTime birth_time;

  friend bool operator==(const FileIdentity&, const FileIdentity&) = default;
};

inline FileIdentity GetIdentity(const FileMetadata& file) { return {file.inode, file.birth_time}; }
// Returns the inode number, with a part of the birth time in the bits that it leaves unused.
std::uint64_t GetFileId(FileIdentity identity);
inline bool IsDirectory(const FileMetadata& file) { return file.type == FileType::kDirectory; }
inline bool HasCreationMarker(const FileMetadata& file) {
  return file.type == FileType::kRegular && (file.mode & kCreationMarker) != 0;
}
// A new directory has this mode until it has the permissions that it inherits.
inline constexpr std::uint32_t kDirectoryMarkerMode = kIncompleteMode | kStickyBit;
inline bool HasDirectoryMarker(const FileMetadata& file) {
  return IsDirectory(file) && (file.mode & ~kSetIdBits) == kDirectoryMarkerMode;
}
// A modification by root keeps these bits, so such a file is modified with the user's credentials.
// Other files are not, because changing credentials takes microseconds.
inline bool HasSetIdBit(const FileMetadata& file) { return (file.mode & kSetIdBits) != 0; }
// Returns true if the entry's creator may still hold its entry lock, and change its permissions.
inline bool IsIncomplete(const FileMetadata& file) {
  return IsDirectory(file) ? (file.mode & 0777) == kIncompleteMode : HasCreationMarker(file);
}

// Gives the default attributes; stored_attributes.h has the complete function.
FileInfo ToFileInfo(const FileMetadata& file);

Status ToStatus(std::errc error);

template <typename Value>
Status ToStatus(const SystemResult<Value>& result) {
  return result ? Status::kSuccess : ToStatus(result.error());
}

// Without birth times, a new creation marker is the only sign of a reused inode number.
inline bool IsSameFile(const FileMetadata& current, const FileMetadata& earlier) {
  return GetIdentity(current) == GetIdentity(earlier) &&
         (!HasCreationMarker(current) || HasCreationMarker(earlier));
}

}  // namespace godwit::files
