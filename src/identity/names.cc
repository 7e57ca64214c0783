#include "identity/names.h"

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <optional>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <utf8proc.h>

namespace godwit::identity {
namespace {

// As in Windows account names.
constexpr std::string_view kForbiddenCharacters = R"("/\[]:;|=,+*?<>)";

// MS-DTYP 2.4.2: "S", the revision, a 48-bit authority, and 1 to 15 32-bit subauthorities.
constexpr std::size_t kAuthorityIndex = 2;
constexpr std::size_t kMaxSubauthorityCount = 15;

// Returns nullopt if `text` is not UTF-8.
std::optional<std::string> MapText(std::string_view text, int options) {
  utf8proc_uint8_t* bytes = nullptr;
  const auto size = utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                 text.size(), &bytes, static_cast<utf8proc_option_t>(options));
  if (size < 0) return std::nullopt;
  std::string result(reinterpret_cast<const char*>(bytes), size);
  std::free(bytes);
  return result;
}

bool IsForbidden(char character) {
  return static_cast<unsigned char>(character) < 0x20 || character == 0x7F ||
         kForbiddenCharacters.find(character) != std::string_view::npos;
}

// U+0080 to U+009F, in UTF-8.
bool IsC1Control(unsigned char first_byte, unsigned char second_byte) {
  return first_byte == 0xC2 && second_byte < 0xA0;
}

std::optional<std::string> ParseSid(const std::string& sid) {
  const std::vector<std::string> parts = absl::StrSplit(sid, '-');
  if (parts.size() <= kAuthorityIndex + 1 ||
      parts.size() > kAuthorityIndex + 1 + kMaxSubauthorityCount ||
      (parts[0] != "S" && parts[0] != "s") || parts[1] != "1") {
    return std::nullopt;
  }
  std::string normalized = "S-1";
  for (std::size_t index = kAuthorityIndex; index < parts.size(); ++index) {
    const int bit_count = index == kAuthorityIndex ? 48 : 32;
    std::uint64_t value = 0;
    if (!absl::SimpleAtoi(parts[index], &value) || value >> bit_count != 0) return std::nullopt;
    normalized += fmt::format("-{}", value);
  }
  return normalized;
}

}  // namespace

std::string FoldName(std::string_view name) {
  // No valid name is equivalent to the empty one.
  if (name.size() > kMaxNameSize) return "";
  return MapText(name, UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_CASEFOLD).value_or("");
}

RequestResult<> ValidateName(std::string_view parameter, std::string_view name) {
  if (!FoldName(name).empty() && std::ranges::none_of(name, IsForbidden) &&
      std::ranges::adjacent_find(name, IsC1Control) == name.end() && !name.starts_with(' ') &&
      !name.ends_with(' ')) {
    return {};
  }
  return FailRequest(Status::kInvalidParameter,
                     "{}={:?} is invalid; expected 1 to {} bytes of UTF-8, without surrounding "
                     "spaces, control characters or any of {}",
                     parameter, name.substr(0, kMaxNameSize), kMaxNameSize, kForbiddenCharacters);
}

RequestResult<> ValidatePosixId(std::string_view parameter, std::uint32_t id) {
  // System calls read the maximum as "unchanged".
  if (id < std::numeric_limits<std::uint32_t>::max()) return {};
  return FailRequest(Status::kInvalidParameter, "{0}={1} is invalid; expected {0} < {1}", parameter,
                     id);
}

RequestResult<> ValidatePassword(std::string_view password) {
  if (!password.empty() && password.size() <= kMaxPasswordSize &&
      password.find('\0') == std::string_view::npos && MapText(password, UTF8PROC_STABLE)) {
    return {};
  }
  return FailRequest(Status::kInvalidParameter,
                     "the password is invalid; expected 1 to {} bytes of UTF-8 and no zero byte",
                     kMaxPasswordSize);
}

RequestResult<std::string> NormalizeSid(std::string_view sid) {
  if (sid.size() <= kMaxNameSize) {
    if (auto normalized = ParseSid(std::string(sid))) return std::move(*normalized);
  }
  return FailRequest(Status::kInvalidParameter,
                     "sid={:?} is invalid; expected a SID such as S-1-5-21-7-8-9-1000",
                     sid.substr(0, kMaxNameSize));
}

}  // namespace godwit::identity
