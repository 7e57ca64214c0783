#pragma once

// The information classes of MS-FSCC 2.4 and 2.5, and their fixed parts.

#include "frontend/smb/wire/messages.h"

namespace godwit::frontend::smb {

enum class FileClass : std::uint8_t {
  kBasic = 4,
  kStandard = 5,
  kInternal = 6,
  kEa = 7,
  kAccess = 8,
  kRename = 10,
  kLink = 11,
  kDisposition = 13,
  kPosition = 14,
  kFullEa = 15,
  kMode = 16,
  kAlignment = 17,
  kAll = 18,
  kAllocation = 19,
  kEndOfFile = 20,
  kAlternateName = 21,
  kStream = 22,
  kCompression = 28,
  kNetworkOpen = 34,
  kAttributeTag = 35,
  kValidDataLength = 39,
  kShortName = 40,
  kNormalizedName = 48,
  kId = 59,
};

// Returns false if a files::PathSnapshot cannot answer a query of `info_class`.
constexpr bool IsInSnapshot(FileClass info_class) {
  return info_class != FileClass::kEa && info_class != FileClass::kFullEa &&
         info_class != FileClass::kStream;
}

enum class FileSystemClass : std::uint8_t {
  kVolume = 1,
  kSize = 3,
  kDevice = 4,
  kAttribute = 5,
  kControl = 6,
  kFullSize = 7,
  kObjectId = 8,
  kSectorSize = 11,
};

struct BasicInformation {
  FileTimes times;
  Le32 attributes;
  Le32 reserved;
};

struct StandardInformation {
  Le64 allocated_size;
  Le64 size;
  Le32 link_count;
  std::uint8_t is_delete_pending;
  std::uint8_t is_directory;
  Le16 reserved;
};

struct AllInformation {
  BasicInformation basic;
  StandardInformation standard;
  Le64 inode;
  Le32 ea_size;
  Le32 access;
  Le64 position;
  Le32 mode;
  Le32 alignment;
  Le32 name_size;
};

struct NetworkOpenInformation {
  FileSummary summary;
  Le32 reserved;
};

struct AttributeTagInformation {
  Le32 attributes;
  Le32 reparse_tag;
};

struct CompressionInformation {
  Le64 compressed_size;
  std::array<char, 8> no_compression;
};

struct IdInformation {
  Le64 volume_serial_number;
  std::array<Le64, 2> file_id;
};

struct StreamInformation {
  Le32 next_offset;
  Le32 name_size;
  Le64 size;
  Le64 allocated_size;
};

// Also FileLinkInformation.
struct RenameInformation {
  std::uint8_t can_replace;
  std::array<char, 7> reserved;
  Le64 root_directory;
  Le32 name_size;
};

inline constexpr std::uint32_t kSectorSize = 512;
inline constexpr std::uint32_t kAllocationUnitSize = 4096;

struct VolumeInformation {
  Le64 creation_time;
  Le32 serial_number;
  Le32 name_size;
  Le16 reserved;
};

struct AllocationUnit {
  Le32 sector_count = kAllocationUnitSize / kSectorSize;
  Le32 sector_size = kSectorSize;
};

struct SizeInformation {
  Le64 total_unit_count;
  Le64 available_unit_count;
  AllocationUnit unit;
};

struct FullSizeInformation {
  Le64 total_unit_count;
  Le64 caller_available_unit_count;
  Le64 available_unit_count;
  AllocationUnit unit;
};

struct DeviceInformation {
  Le32 type = 0x7;              // FILE_DEVICE_DISK
  Le32 characteristics = 0x20;  // FILE_DEVICE_IS_MOUNTED
};

struct FileSystemAttributeInformation {
  // As NTFS reports them: Unicode names that keep their case, object IDs and hard links.
  static constexpr std::uint32_t kBasicFeatures = 0x00410007;
  // These need extended attributes on the storage: ACLs, the sparse attribute, named streams, and
  // the clients' extended attributes.
  static constexpr std::uint32_t kStoredFeatures = 0x00840048;

  Le32 attributes;
  Le32 max_name_length;
  Le32 name_size;
};

struct VolumeObjectIdInformation {
  std::array<Le64, 2> object_id;
  std::array<char, 48> no_extended_information;
};

struct SectorSizeInformation {
  std::array<Le32, 4> sector_sizes = {kSectorSize, kSectorSize, kSectorSize, kSectorSize};
  Le32 flags = 0x3;  // The device and the partition are aligned.
  std::array<Le32, 2> alignment_offsets;
};

}  // namespace godwit::frontend::smb
