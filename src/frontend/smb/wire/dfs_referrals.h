#pragma once

// The messages of MS-DFSC.

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace godwit::frontend::smb {

// The parts of \server\share\path. They refer to the parsed text.
struct DfsPath {
  std::string_view root;  // Up to the end of `share`.
  std::string_view share;
  std::string_view path;  // Without a leading separator.
};

// The first separator is optional.
std::optional<DfsPath> ParseDfsPath(std::string_view text);

struct ReferralRequest {
  std::uint16_t max_version = 0;
  std::string path;
};

std::optional<ReferralRequest> ParseReferralRequest(std::string_view input, bool is_extended);

// `path` is the start of the requested path that the targets replace.
// Requires: `max_version` is at least 2.
std::string EncodeReferrals(std::uint16_t max_version, std::string_view path,
                            std::span<const std::string> targets, bool is_root);

}  // namespace godwit::frontend::smb
