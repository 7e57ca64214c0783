#pragma once

#include <ostream>
#include <string>

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "access/security_descriptor.h"
#include "access/token.h"

namespace godwit::access {

inline constexpr Sid kAlice{22, {1, 1001}};
inline constexpr Sid kBob{22, {1, 1002}};
inline constexpr Sid kEngineers{22, {2, 2001}};

// Both are engineers.
inline const Token kAliceToken({.user_sid = {5, {21, 1, 1001}}, .uid = 1001, .gid = 2001});
inline const Token kBobToken({.user_sid = {5, {21, 1, 1002}}, .uid = 1002, .gid = 2001});
inline const Token kAdministratorToken({.uid = 1000, .gid = 2000, .is_administrator = true});

inline Ace MakeAllowEntry(const Sid& sid, AccessMask access, std::uint8_t flags = 0) {
  return {AceType::kAllow, flags, access, sid};
}

inline Ace MakeDenyEntry(const Sid& sid, AccessMask access, std::uint8_t flags = 0) {
  return {AceType::kDeny, flags, access, sid};
}

inline std::string DecodeHex(const std::string& text) { return absl::HexStringToBytes(text); }

inline void PrintTo(const Ace& ace, std::ostream* output) {
  *output << fmt::format("{}:{}/{:#x}/{:#x}", FormatSid(ace.sid), ToInteger(ace.type), ace.flags,
                         ToInteger(ace.access));
}

}  // namespace godwit::access
