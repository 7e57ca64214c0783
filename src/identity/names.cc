#include "identity/names.h"

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <optional>

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include "access/sid.h"

namespace godwit::identity {
namespace {

// As in Windows account names.
constexpr std::string_view kForbiddenCharacters = R"("/\[]:;|=,+*?<>)";

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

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

}  // namespace

bool IsUtf8(std::string_view text) { return MapText(text, UTF8PROC_STABLE).has_value(); }

std::string FoldName(std::string_view name) {
  // No valid name is equivalent to the empty one.
  if (name.size() > kMaxNameSize) return "";
  // A logon looks up the SID of each of its groups.
  if (std::ranges::all_of(name, absl::ascii_isascii))
    return absl::AsciiStrToLower(std::string(name));
  return MapText(name, UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_CASEFOLD).value_or("");
}

RequestResult<> ValidateName(std::string_view parameter, std::string_view name) {
  if (name.find(kByteOrderMark) != std::string_view::npos) {
    return FailRequest(Status::kInvalidParameter,
                       "{}={:?} contains a byte order mark (U+FEFF), which some editors put at the "
                       "start of a file; expected a name without it",
                       parameter, name.substr(0, kMaxNameSize));
  }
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

// A domain has its own rules, so this requires only what a record's key needs.
RequestResult<> ValidateDomainAccountName(std::string_view name) {
  if (IsDomainAccountName(name) && !FoldName(name).empty()) return {};
  return FailRequest(Status::kInvalidParameter,
                     "name={:?} is invalid; expected DOMAIN\\NAME in at most {} bytes of UTF-8",
                     name.substr(0, kMaxNameSize), kMaxNameSize);
}

bool IsLocalDomain(std::string_view domain) {
  const std::string folded = FoldName(domain);
  return domain.empty() || folded == FoldName(kLocalDomain) || folded == "workgroup" ||
         folded == ".";
}

std::optional<std::string_view> RemoveLocalDomain(std::string_view name) {
  if (const std::size_t index = name.find('\\'); index != std::string_view::npos) {
    if (IsLocalDomain(name.substr(0, index))) return name.substr(index + 1);
  } else if (const std::size_t at = name.rfind('@'); at != std::string_view::npos) {
    if (IsLocalDomain(name.substr(at + 1))) return name.substr(0, at);
  }
  return std::nullopt;
}

RequestResult<> ValidateUnixId(std::string_view parameter, std::uint32_t id) {
  // Zero is root's, and system calls read the maximum as "unchanged".
  constexpr std::uint32_t kEndId = std::numeric_limits<std::uint32_t>::max();
  if (id > 0 && id < kEndId) return {};
  return FailRequest(Status::kInvalidParameter, "{0}={1} is invalid; expected 0 < {0} < {2}",
                     parameter, id, kEndId);
}

RequestResult<> ValidatePassword(std::string_view password) {
  if (password.find('\0') != std::string_view::npos) {
    return FailRequest(Status::kInvalidParameter,
                       "the password has a zero byte, as text in UTF-16 does; expected UTF-8");
  }
  if (password.empty() || password.size() > kMaxPasswordSize || !IsUtf8(password)) {
    return FailRequest(Status::kInvalidParameter,
                       "the password is invalid; expected 1 to {} bytes of UTF-8",
                       kMaxPasswordSize);
  }
  if (password.ends_with(' ') || password.ends_with('\t')) {
    return FailRequest(Status::kInvalidParameter,
                       "the password has a trailing space or tab; expected none");
  }
  return {};
}

RequestResult<std::string> NormalizeSid(std::string_view sid) {
  if (const auto parsed = access::ParseSid(sid)) return access::FormatSid(*parsed);
  return FailRequest(Status::kInvalidParameter,
                     "sid={:?} is invalid; expected a SID such as S-1-5-21-7-8-9-1000",
                     sid.substr(0, kMaxNameSize));
}

}  // namespace godwit::identity
