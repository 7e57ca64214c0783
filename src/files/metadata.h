#pragma once

// Translates the storage's POSIX results to their Windows equivalents.

#include "effects/file_system.h"
#include "files/types.h"

namespace godwit::files {

// The read-only attribute is the absence of this mode bit. It applies to every user.
inline constexpr std::uint32_t kOwnerWriteBit = 0200;

inline constexpr std::uint32_t kStickyBit = 01000;
inline constexpr std::uint32_t kSetIdBits = 06000;

// A new regular file has this mode bit until its creator's open is granted. Linux ignores the bit
// on such a file, so one that a crash has left, or that is set for another reason, costs time only.
inline constexpr std::uint32_t kCreationMarker = kStickyBit;

// Distinguishes the files that have had one inode number, if the storage records birth times.
struct FileIdentity {
  std::uint64_t inode = 0;
  WallTime birth_time;

  friend bool operator==(const FileIdentity&, const FileIdentity&) = default;
};

inline FileIdentity GetIdentity(const FileMetadata& file) { return {file.inode, file.birth_time}; }
inline bool IsDirectory(const FileMetadata& file) { return file.type == FileType::kDirectory; }
inline bool HasCreationMarker(const FileMetadata& file) {
  return file.type == FileType::kRegular && (file.mode & kCreationMarker) != 0;
}
// A modification by root keeps these bits, so such a file is modified with the user's credentials.
// Other files are not, because changing credentials takes microseconds.
inline bool HasSetIdBit(const FileMetadata& file) { return (file.mode & kSetIdBits) != 0; }
inline bool IsReadOnly(const FileMetadata& file) {
  return !IsDirectory(file) && (file.mode & kOwnerWriteBit) == 0;
}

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
