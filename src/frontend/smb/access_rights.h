#pragma once

// The access mask bits (MS-SMB2 2.2.13.1) that files::AccessMask does not name.

#include <cstdint>

#include "files/types.h"

namespace godwit::frontend::smb::rights {

inline constexpr std::uint32_t kSystemSecurity = 0x01000000;
inline constexpr std::uint32_t kMaximumAllowed = 0x02000000;
inline constexpr std::uint32_t kGenericAll = 0x10000000;
inline constexpr std::uint32_t kGenericExecute = 0x20000000;
inline constexpr std::uint32_t kGenericWrite = 0x40000000;
inline constexpr std::uint32_t kGenericRead = 0x80000000;
inline constexpr std::uint32_t kReserved = 0x0CE0FE00;

// What each generic right means for a file.
inline constexpr std::uint32_t kFileAll = 0x001F01FF;
inline constexpr std::uint32_t kFileExecute = 0x001200A0;
inline constexpr std::uint32_t kFileWrite = 0x00120116;
inline constexpr std::uint32_t kFileRead = 0x00120089;

inline files::AccessMask MapGenericRights(std::uint32_t access) {
  constexpr std::pair<std::uint32_t, std::uint32_t> kMappings[] = {{kGenericAll, kFileAll},
                                                                   {kGenericExecute, kFileExecute},
                                                                   {kGenericWrite, kFileWrite},
                                                                   {kGenericRead, kFileRead}};
  for (const auto& [generic_right, file_rights] : kMappings) {
    if ((access & generic_right) != 0) access |= file_rights;
  }
  return files::AccessMask{access & kFileAll};
}

}  // namespace godwit::frontend::smb::rights
