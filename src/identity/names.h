#pragma once

// The syntax and limits of names, SIDs, passwords and Unix IDs.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "persistent/error.h"

namespace godwit::identity {

using persistent::FailRequest;
using persistent::RequestResult;

// In a share's list, stands for every user.
inline constexpr std::string_view kEveryUser = "*";

// The domain of the cluster's own users and groups.
inline constexpr std::string_view kLocalDomain = "GODWIT";

// In bytes of UTF-8.
inline constexpr std::size_t kMaxNameSize = 255;
inline constexpr std::size_t kMaxPasswordSize = 1024;

// The most users or mappings that one request changes, and the most group memberships that it adds.
// They bound its transaction, and the work in one event loop iteration.
inline constexpr int kMaxChangeCount = 200;
inline constexpr int kMaxMembershipCount = 1024;

bool IsUtf8(std::string_view text);

// Names are equivalent if the results are equal: letter case and Unicode composition are ignored.
std::string FoldName(std::string_view name);

// Also true for the names that clients send when their user gave none: "", "." and "WORKGROUP".
bool IsLocalDomain(std::string_view domain);

// Returns NAME for DOMAIN\NAME or NAME@DOMAIN, if IsLocalDomain(DOMAIN).
std::optional<std::string_view> RemoveLocalDomain(std::string_view name);

// Returns true for the form DOMAIN\NAME, which no local account's name has.
inline bool IsDomainAccountName(std::string_view name) {
  return name.find('\\') != std::string_view::npos;
}

RequestResult<> ValidateDomainAccountName(std::string_view name);
// `parameter` names the value in the error.
RequestResult<> ValidateName(std::string_view parameter, std::string_view name);
RequestResult<> ValidateUnixId(std::string_view parameter, std::uint32_t id);
RequestResult<> ValidatePassword(std::string_view password);

// Returns the one spelling under which a SID is stored, such as "S-1-5-21-7-8-9-1000".
RequestResult<std::string> NormalizeSid(std::string_view sid);

}  // namespace godwit::identity
