#include "access/sid.h"

#include <vector>

#include <absl/strings/str_split.h>
#include <boost/algorithm/string/predicate.hpp>
#include <fmt/format.h>

#include "base/ids.h"
#include "base/parse_integer.h"
#include "base/wire_structure.h"

namespace godwit::access {
namespace {

constexpr std::string_view kSidPrefix = "S-1-";
constexpr int kAuthorityBitCount = 48;
constexpr std::uint64_t kUnixAuthority = 22;

// Followed by the subauthorities.
struct SidHeader {
  std::uint8_t revision;
  std::uint8_t subauthority_count;
  boost::endian::big_uint48_t authority;
};

}  // namespace

std::optional<Sid> ParseSid(std::string_view text) {
  if (!boost::istarts_with(text, kSidPrefix)) {
    return std::nullopt;
  }
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(text.substr(kSidPrefix.size())),
                     absl::MaxSplits('-', Sid::kMaxSubauthorityCount));
  const auto authority = ParseInteger<std::uint64_t>(parts.front());
  if (parts.size() < 2 || !authority || *authority >> kAuthorityBitCount != 0) return std::nullopt;
  std::vector<std::uint32_t> subauthorities;
  for (const std::string& part : std::span(parts).subspan(1)) {
    const auto subauthority = ParseInteger<std::uint32_t>(part);
    if (!subauthority) return std::nullopt;
    subauthorities.push_back(*subauthority);
  }
  return Sid(*authority, subauthorities);
}

std::string FormatSid(const Sid& sid) {
  std::string text = fmt::format("{}{}", kSidPrefix, sid.GetAuthority());
  for (const std::uint32_t subauthority : sid.GetSubauthorities()) {
    text.append("-").append(fmt::format_int(subauthority).c_str());
  }
  return text;
}

std::optional<Sid> DecodeSid(std::string_view bytes, std::size_t offset) {
  const auto header = ReadStructure<SidHeader>(bytes, offset);
  if (!header || header->revision != 1 || header->subauthority_count > Sid::kMaxSubauthorityCount) {
    return std::nullopt;
  }
  std::array<std::uint32_t, Sid::kMaxSubauthorityCount> subauthorities{};
  for (std::size_t index = 0; index < header->subauthority_count; ++index) {
    const auto value = ReadStructure<Le32>(bytes, offset + sizeof(*header) + index * sizeof(Le32));
    if (!value) return std::nullopt;
    subauthorities[index] = *value;
  }
  return Sid(header->authority, std::span(subauthorities).first(header->subauthority_count));
}

void AppendSid(std::string& output, const Sid& sid) {
  const auto subauthorities = sid.GetSubauthorities();
  AppendStructure(
      output, SidHeader{1, static_cast<std::uint8_t>(subauthorities.size()), sid.GetAuthority()});
  for (const std::uint32_t value : subauthorities) AppendStructure(output, Le32(value));
}

std::size_t GetEncodedSize(const Sid& sid) {
  return sizeof(SidHeader) + sid.GetSubauthorities().size_bytes();
}

Sid MakeUnixSid(UnixId id) { return {kUnixAuthority, {ToInteger(id.type), id.value}}; }

std::optional<UnixId> GetUnixId(const Sid& sid) {
  if (sid.GetSubauthorities().empty()) return std::nullopt;
  for (const UnixIdType type : {UnixIdType::kUser, UnixIdType::kGroup}) {
    const UnixId id{type, sid.GetSubauthorities().back()};
    if (sid == MakeUnixSid(id)) return id;
  }
  return std::nullopt;
}

}  // namespace godwit::access
