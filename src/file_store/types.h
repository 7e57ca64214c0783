#pragma once

// The parameters and results of FileService.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/security_descriptor.h"
#include "base/file_time.h"
#include "base/ids.h"
#include "base/time.h"
#include "locking/byte_range.h"
#include "locking/share_mode.h"
#include "records/leases/lease_types.h"
#include "records/record_key.h"

namespace godwit::files {

// An open file or directory. Owned by the FileService; valid until Close completes.
struct Handle;

using access::AccessMask;

// The values are those of the SMB2 CreateDisposition field.
enum class Disposition : std::uint8_t {
  kSupersede,
  kOpen,
  kCreate,
  kOpenIf,
  kOverwrite,
  kOverwriteIf,
};

// The values are those of the SMB2 CreateAction field.
enum class CreateAction : std::uint8_t { kSuperseded, kOpened, kCreated, kOverwritten };

// kAny creates a regular file.
enum class FileKind : std::uint8_t { kAny, kRegular, kDirectory };

// The values are those of MS-FSCC 2.6.
enum class DosAttributes : std::uint16_t {
  kNone = 0,
  kHidden = 0x2,
  kSystem = 0x4,
  kArchive = 0x20,     // A regular file gets it with every modification.
  kTemporary = 0x100,  // Invalid for a directory.
  kSparse = 0x200,     // Only AttributeUpdate::is_sparse changes it.
  kNotIndexed = 0x2000,
  kAll = kHidden | kSystem | kArchive | kTemporary | kSparse | kNotIndexed,
};

// Drops the other bits of `attributes`.
constexpr DosAttributes ToDosAttributes(std::uint32_t attributes) {
  return static_cast<DosAttributes>(attributes & ToInteger(DosAttributes::kAll));
}

constexpr DosAttributes operator|(DosAttributes left, DosAttributes right) {
  return ToDosAttributes(ToInteger(left) | ToInteger(right));
}

constexpr DosAttributes operator&(DosAttributes left, DosAttributes right) {
  return ToDosAttributes(ToInteger(left) & ToInteger(right));
}

constexpr bool IsTemporary(std::optional<DosAttributes> attributes) {
  return attributes && (*attributes & DosAttributes::kTemporary) != DosAttributes::kNone;
}

constexpr bool IsSparse(DosAttributes attributes) {
  return (attributes & DosAttributes::kSparse) != DosAttributes::kNone;
}

constexpr DosAttributes SetSparse(DosAttributes attributes, bool is_sparse) {
  return ToDosAttributes(ToInteger(attributes) & ~ToInteger(DosAttributes::kSparse)) |
         (is_sparse ? DosAttributes::kSparse : DosAttributes::kNone);
}

struct FileInfo {
  bool is_directory = false;
  bool is_read_only = false;  // For a directory, it prevents only the deletion.
  bool is_dfs_link = false;   // Only in a listing, which shows it as a directory.
  DosAttributes dos_attributes = DosAttributes::kNone;
  std::uint32_t link_count = 0;
  std::uint64_t inode = 0;
  std::uint64_t file_id = 0;  // Differs for successive files with one inode number; see GetFileId.
  std::uint64_t generation = 0;  // Takes that role without birth times; see access::DosAttribute.
  std::uint64_t size = 0;        // Zero for a directory, like `allocated_size`.
  std::uint64_t allocated_size = 0;
  FileTime creation_time;
  FileTime access_time;
  FileTime modification_time;
  FileTime change_time;
};

// Identifies a snapshot of a share.
using VersionTime = std::chrono::sys_seconds;
inline constexpr char kVersionLabelFormat[] = "@GMT-%Y.%m.%d-%H.%M.%S";

// An extended attribute in the sense of Windows. Names are compared without case.
struct ClientAttribute {
  std::string name;
  std::string value;  // Setting an empty one removes the attribute.
};

struct OpenOptions {
  AccessMask access = AccessMask::kNone;  // Without generic rights.
  locking::Access share = locking::Access::kAll;
  Disposition disposition = Disposition::kOpen;
  FileKind kind = FileKind::kAny;
  bool is_delete_on_close = false;
  bool is_write_through = false;
  bool needs_versions = false;        // See records::OpenRequest.
  bool is_created_read_only = false;  // The attribute of a file that the open creates or truncates.
  std::optional<DosAttributes> dos_attributes;  // If present, likewise.
  // For a file that the open creates. If null, it inherits. The caller keeps it alive.
  const access::DescriptorUpdate* descriptor = nullptr;
  // For a file that the open creates or truncates. The caller keeps them alive.
  std::span<const ClientAttribute> client_attributes;
  bool needs_maximal_access = false;
  // It only finds the file of an orphan, so it gets no access and needs none. No client receives
  // it.
  bool is_for_restoration = false;
  // The handle serves at most one request before its close, and both have arrived with the open.
  // If that request deletes, it is answered only after the close.
  bool is_for_one_request = false;
  bool is_for_stream = false;        // The handle is going to have a named stream.
  bool can_modify_stream = false;    // It can change that stream.
  std::optional<SessionId> session;  // See records::OpenRequest.
  // Both can be null; see records::LeaseOptions. The caller keeps them alive.
  const records::LeaseRequest* lease = nullptr;
  records::LeaseTag parent_lease{};
  records::BreakWait* break_wait = nullptr;
  // With kCreate: the new entry stores it, so that a replay can recognize that after this node's
  // crash. The caller keeps it alive.
  std::string_view create_id;
  bool is_replay = false;  // It opens an entry with its `create_id`, and reports that as created.
  // Opens this named stream of the file; see ParseStreamPath.
  std::string_view stream_name;
  std::optional<VersionTime> version_time;  // Opens the file in that snapshot instead.
};

struct OpenResult {
  Handle* handle = nullptr;
  CreateAction action = CreateAction::kOpened;
  Version version;                                // The fencing token.
  FileInfo info;                                  // Read after the grant.
  AccessMask maximal_access = AccessMask::kNone;  // If OpenOptions requests it.
};

// What this node knows of a handle without accessing the storage.
struct HandleInfo {
  std::string path;  // In the handle's share, escaped and with '/'. Follows renames.
  records::RecordKey key;
  std::uint64_t file_id = 0;  // As in FileInfo.
  AccessMask access = AccessMask::kNone;
  locking::Access share = locking::Access::kAll;
  bool is_directory = false;
  bool is_delete_on_close = false;
  bool is_write_through = false;
  bool is_delete_pending = false;  // Also true after another file has replaced this one.
};

// Absent fields remain unchanged.
struct AttributeUpdate {
  std::optional<FileTime> access_time;
  std::optional<FileTime> modification_time;
  // Whether the handle's later writes leave that time unchanged. Setting the time implies true.
  std::optional<bool> keeps_modification_time;
  std::optional<bool> is_read_only;
  std::optional<FileTime> creation_time;
  std::optional<DosAttributes> dos_attributes;
  std::optional<bool> is_sparse;

  friend bool operator==(const AttributeUpdate&, const AttributeUpdate&) = default;
};

struct StreamInfo {
  std::string name;  // Empty for the file's own data.
  std::uint64_t size = 0;
  std::uint64_t allocated_size = 0;
};

inline constexpr std::size_t kMaxClientAttributeSize = 0xFFFF;

// Returns false if `name` is too long, or has a character that MS-FSCC 2.4.15 forbids.
bool IsValidAttributeName(std::string_view name);

// One element of a lock request, with the flags of an SMB2_LOCK_ELEMENT.
struct LockElement {
  static constexpr std::uint32_t kShared = 0x1;
  static constexpr std::uint32_t kExclusive = 0x2;
  static constexpr std::uint32_t kUnlock = 0x4;
  static constexpr std::uint32_t kFailImmediately = 0x10;

  locking::ByteRange range;
  std::uint32_t flags = 0;
  bool prefers_shared = false;  // For kUnlock; see records::LockService::Unlock.
};

struct ListOptions {
  std::string_view cursor;         // Empty, or ListPage::GetCursorAfter of the previous page.
  std::string_view pattern = "*";  // Case-insensitive, with the Windows wildcards * ? < > ".
  std::size_t max_entry_count = 1024;
  // The share has access-based enumeration now, even if it had none at the handle's open.
  bool hides_unreadable_entries = false;
};

struct ListEntry {
  std::string name;  // See EscapeName.
  FileInfo info;
  // The stored name, if an equivalent one follows. Only direct access to the storage causes that.
  std::string ambiguous_name;
  bool is_symbolic_link = false;  // `info` is then that of its target, if that can be reached.
};

// The pages of a listing contain each name that exists throughout it, in any case, exactly once.
struct ListPage {
  // Returns the cursor that continues after `entry`, which need not be the page's last.
  std::string GetCursorAfter(const ListEntry& entry) const {
    return entry.ambiguous_name.empty() ? entry.name : "/" + entry.ambiguous_name;
  }

  std::vector<ListEntry> entries;  // Sorted by folded name, without "." and "..".
  bool is_last = false;            // If false, `entries` is not empty.
  // From then on, a cached copy could hide a direct change for longer than its share allows.
  Time expiry_time = Time::max();
};

}  // namespace godwit::files
