#pragma once

// A files::FileInfo in the forms that many responses share.

#include "file_store/types.h"
#include "frontend/smb/wire/messages.h"

namespace godwit::frontend::smb {

// The file attributes (MS-FSCC 2.6) that files::DosAttributes does not have.
inline constexpr std::uint32_t kReadOnlyAttribute = 0x1;
inline constexpr std::uint32_t kDirectoryAttribute = 0x10;
inline constexpr std::uint32_t kNormalAttribute = 0x80;  // Means that no other is set.

using ObjectId = std::array<Le64, 2>;

// Its low half is the volume's serial number.
inline ObjectId GetVolumeObjectId(const files::HandleInfo& handle) {
  return {handle.key.file_system_id, 0};
}

inline FileSummary SummarizeFile(const files::FileInfo& info) {
  const std::uint32_t attributes = ToInteger(info.dos_attributes) |
                                   (info.is_read_only ? kReadOnlyAttribute : 0) |
                                   (info.is_directory ? kDirectoryAttribute : 0);
  return {.times = {ToWindowsTime(info.creation_time), ToWindowsTime(info.access_time),
                    ToWindowsTime(info.modification_time), ToWindowsTime(info.change_time)},
          .allocated_size = info.allocated_size,
          .size = info.size,
          .attributes = attributes == 0 ? kNormalAttribute : attributes};
}

}  // namespace godwit::frontend::smb
