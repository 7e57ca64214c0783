#include "apps/godwit/acl_text.h"

#include <span>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/parse_integer.h"

namespace godwit::cli {
namespace {

struct NamedBits {
  std::string_view name;
  std::uint32_t bits;
};

// The first four are Explorer's choices. A set precedes those that it contains.
constexpr NamedBits kRights[] = {
    {"full", proto::ACCESS_RIGHT_FULL},
    {"modify", proto::ACCESS_RIGHT_MODIFY},
    {"read", proto::ACCESS_RIGHT_READ},
    {"write", proto::ACCESS_RIGHT_WRITE},
    {"traverse", proto::ACCESS_RIGHT_EXECUTE},
    {"delete", proto::ACCESS_RIGHT_DELETE},
    {"delete-child", proto::ACCESS_RIGHT_DELETE_CHILD},
    {"change-acl", proto::ACCESS_RIGHT_WRITE_ACL},
    {"take-ownership", proto::ACCESS_RIGHT_WRITE_OWNER},
    {"none", 0},
};

constexpr NamedBits kFlags[] = {
    {"files", proto::AclEntry::FILES_INHERIT},
    {"directories", proto::AclEntry::DIRECTORIES_INHERIT},
    {"no-propagate", proto::AclEntry::NO_PROPAGATE},
    {"inherit-only", proto::AclEntry::INHERIT_ONLY},
    {"inherited", proto::AclEntry::INHERITED},
    {"none", 0},
};

std::string ListNames(std::span<const NamedBits> table) {
  std::string names;
  for (const NamedBits& row : table) names += fmt::format("{}, ", row.name);
  return names + "0xMASK";
}

std::optional<std::uint32_t> ParseBits(std::span<const NamedBits> table, const std::string& text) {
  std::uint32_t result = 0;
  const std::vector<std::string> words = absl::StrSplit(absl::AsciiStrToLower(text), ',');
  for (const std::string& word : words) {
    const auto row = std::ranges::find(table, word, &NamedBits::name);
    std::optional<std::uint32_t> bits;
    if (row != table.end()) bits = row->bits;
    if (word.starts_with("0x")) bits = ParseInteger<std::uint32_t>(word.substr(2), 16);
    if (!bits) return std::nullopt;
    result |= *bits;
  }
  return result;
}

std::string FormatBits(std::span<const NamedBits> table, std::uint32_t bits) {
  std::vector<std::string> words;
  std::uint32_t unnamed_bits = bits;
  for (const NamedBits& row : table) {
    if ((bits & row.bits) != row.bits || (unnamed_bits & row.bits) == 0) continue;
    words.emplace_back(row.name);
    unnamed_bits &= ~row.bits;
  }
  if (unnamed_bits != 0) words.push_back(fmt::format("{:#x}", unnamed_bits));
  return words.empty() ? "none" : fmt::to_string(fmt::join(words, ","));
}

}  // namespace

std::string DescribeAclEntrySyntax() {
  return fmt::format(
      "allow|deny:PRINCIPAL:RIGHTS[:FLAGS], where RIGHTS is a comma-separated list of {} and FLAGS "
      "one of {} (default: files,directories)",
      ListNames(kRights), ListNames(kFlags));
}

Result<proto::AclEntry, Error> ParseAclEntry(const std::string& text) {
  std::vector<std::string> fields = absl::StrSplit(text, ':');
  if (fields.size() == 3) fields.emplace_back("files,directories");
  const std::string type = absl::AsciiStrToLower(fields.front());
  const auto access = fields.size() == 4 ? ParseBits(kRights, fields[2]) : std::nullopt;
  const auto flags = access ? ParseBits(kFlags, fields[3]) : std::nullopt;
  if (!access || !flags || (type != "allow" && type != "deny")) {
    return FailUsage(
        fmt::format("ENTRY={:?} is invalid; expected {}", text, DescribeAclEntrySyntax()));
  }
  proto::AclEntry entry;
  entry.set_is_denying(type == "deny");
  entry.mutable_principal()->set_name(fields[1]);
  entry.set_access(*access);
  entry.set_flags(*flags);
  return entry;
}

std::string FormatEntryType(const proto::AclEntry& entry) {
  return entry.is_denying() ? "deny" : "allow";
}

std::string FormatRights(std::uint32_t access) { return FormatBits(kRights, access); }
std::string FormatFlags(std::uint32_t flags) { return FormatBits(kFlags, flags); }

}  // namespace godwit::cli
