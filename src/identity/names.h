#pragma once

// The syntax of user names, share names, SIDs, passwords and POSIX IDs.

#include <cstdint>
#include <string>
#include <string_view>

#include "persistent/error.h"

namespace godwit::identity {

using persistent::FailRequest;
using persistent::RequestResult;

// In a share's list, stands for every user.
inline constexpr std::string_view kEveryUser = "*";

// In bytes of UTF-8.
inline constexpr std::size_t kMaxNameSize = 255;
inline constexpr std::size_t kMaxPasswordSize = 1024;

// Names are equivalent if the results are equal: letter case and Unicode composition are ignored.
std::string FoldName(std::string_view name);

// `parameter` names the value in the error.
RequestResult<> ValidateName(std::string_view parameter, std::string_view name);
RequestResult<> ValidatePosixId(std::string_view parameter, std::uint32_t id);
RequestResult<> ValidatePassword(std::string_view password);

// Returns the one spelling under which a SID is stored, such as "S-1-5-21-7-8-9-1000".
RequestResult<std::string> NormalizeSid(std::string_view sid);

}  // namespace godwit::identity
