#pragma once

// A file's POSIX permissions as a self-relative security descriptor (MS-DTYP 2.4.6). Its only
// principals are the file's owner, its group and Everyone.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "files/types.h"

namespace godwit::frontend::smb {

// `parts` is a SECURITY_INFORMATION mask.
std::string EncodeSecurityDescriptor(const files::FileInfo& file, std::uint32_t parts);

// Returns the permission bits that `descriptor` gives the group and others. Fails with
// kNotSupported if it changes the owner or the group, denies, audits, or has another principal.
// Entries for the owner are ignored, because an owner can always change them.
Result<std::uint32_t> DecodeSecurityDescriptor(std::string_view descriptor,
                                               const files::FileInfo& file, std::uint32_t parts);

}  // namespace godwit::frontend::smb
