#include "file_store/names.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <functional>

#include <boost/unordered/unordered_flat_map.hpp>
#include <fmt/format.h>
#include <utf8proc.h>
#include <xxhash.h>

namespace godwit::files {
namespace {

using CodePoint = utf8proc_int32_t;

constexpr CodePoint kSharpS = 0xDF;

// The escape of a control character or of a byte is this plus its value.
constexpr CodePoint kEscapeBase = 0xF000;
// The escapes of these follow those of the control characters.
constexpr std::string_view kForbiddenCharacters = R"("*:<>?\|)";
constexpr std::string_view kWildcards = R"(*?<>")";
// Linux and macOS clients send these for a name's trailing space or period.
constexpr CodePoint kSpaceEscape = 0xF028;
constexpr CodePoint kPeriodEscape = 0xF029;

constexpr std::array<CodePoint, 0x80> kEscapedAscii = [] {
  std::array<CodePoint, 0x80> table{};
  for (CodePoint code_point = 0; code_point < 0x80; ++code_point) {
    table[code_point] = code_point < 0x20 ? kEscapeBase + code_point : code_point;
  }
  CodePoint escape = kEscapeBase + 0x20;
  for (const char character : kForbiddenCharacters) table[character] = escape++;
  return table;
}();

bool IsEscape(CodePoint code_point) { return (code_point & ~0xFF) == kEscapeBase; }

// Returns true for printable ASCII that needs no escape, which most names consist of.
bool IsPlainText(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) {
    return byte < kEscapedAscii.size() && kEscapedAscii[byte] == byte;
  });
}

// Removes one code point from `text`, or one byte that does not start one, and returns it escaped.
CodePoint TakeCodePoint(std::string_view& text) {
  const auto byte = static_cast<unsigned char>(text.front());
  CodePoint code_point = 0;
  const utf8proc_ssize_t size =
      byte < 0x80 ? 0
                  : utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                     std::ssize(text), &code_point);
  text.remove_prefix(size > 0 ? size : 1);
  if (size > 0) return code_point;
  return byte < 0x80 ? kEscapedAscii[byte] : kEscapeBase + byte;
}

CodePoint FoldCodePoint(CodePoint code_point) {
  if (code_point < 0x80) {
    return code_point >= 'a' && code_point <= 'z' ? code_point - ('a' - 'A') : code_point;
  }
  if (code_point == kSpaceEscape) return ' ';
  if (code_point == kPeriodEscape) return '.';
  if (code_point > 0xFFFF || code_point == kSharpS) return code_point;
  // One-way mappings, such as dotless i to I, would merge names that users consider distinct.
  const CodePoint upper = utf8proc_toupper(code_point);
  return utf8proc_tolower(upper) == code_point ? upper : code_point;
}

// The characters in `wildcards` are not escaped.
std::u32string DecodeFolded(std::string_view text, std::string_view wildcards = "") {
  std::u32string folded;
  while (!text.empty()) {
    const char byte = text.front();
    const CodePoint code_point = FoldCodePoint(TakeCodePoint(text));
    folded.push_back(wildcards.find(byte) != std::string_view::npos ? byte : code_point);
  }
  return folded;
}

template <typename Buffer>
Buffer MapCodePoints(std::string_view name, auto map_code_point) {
  Buffer mapped;
  if (IsPlainText(name)) {
    mapped.resize(name.size());
    std::ranges::transform(name, mapped.data(), [&](char byte) {
      return static_cast<char>(map_code_point(byte & 0x7F));
    });
    return mapped;
  }
  while (!name.empty()) {
    const CodePoint code_point = map_code_point(TakeCodePoint(name));
    if (code_point < 0x80) {
      mapped.push_back(static_cast<char>(code_point));
    } else {
      std::array<utf8proc_uint8_t, 4> bytes{};
      mapped.append(bytes.begin(), bytes.begin() + utf8proc_encode_char(code_point, bytes.data()));
    }
  }
  return mapped;
}

template <typename Buffer>
Buffer Fold(std::string_view name) {
  return MapCodePoints<Buffer>(name, [](CodePoint value) { return FoldCodePoint(value); });
}

// A set of indexes in a name, including its end. A pattern's symbol applies to all of them at once,
// so a match takes time in proportion to the sum of both lengths, not to their product.
using Positions = std::bitset<kMaxNameSize + 1>;

// Adds every position above the lowest one.
Positions FillUpwards(Positions positions) {
  for (std::size_t shift = 1; shift < positions.size(); shift *= 2) positions |= positions << shift;
  return positions;
}

// Returns the size of `name` with each escape counted as one byte.
std::size_t GetUnescapedSize(std::string_view name) {
  std::size_t size = 0;
  while (!name.empty()) {
    const std::size_t remaining_size = name.size();
    const bool is_escape = IsEscape(TakeCodePoint(name));
    size += is_escape ? 1 : remaining_size - name.size();
  }
  return size;
}

}  // namespace

bool IsValidName(std::string_view name) {
  if (name.empty() || !IsValidPattern(name)) return false;
  if (IsPlainText(name)) return name.find('/') == std::string_view::npos;
  while (!name.empty()) {
    const std::size_t remaining_size = name.size();
    const CodePoint code_point = TakeCodePoint(name);
    const bool needs_escape = IsEscape(code_point) && remaining_size - name.size() == 1;
    if (needs_escape || code_point == '/') return false;
  }
  return true;
}

bool IsInternalName(std::string_view name) {
  constexpr std::string_view kPrefix = ".godwit:";
  return name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef:", kPrefix.size()) != std::string_view::npos;
}

std::string EscapeName(std::string_view name) {
  return MapCodePoints<std::string>(name, std::identity());
}

std::string FoldName(std::string_view name) { return Fold<std::string>(name); }

std::uint64_t HashName(std::string_view name, std::uint64_t seed) {
  const auto folded = Fold<fmt::memory_buffer>(name);  // Rarely allocates.
  return XXH3_64bits_withSeed(folded.data(), folded.size(), seed);
}

std::uint64_t HashStoredPath(std::string_view path) {
  return HashName(fmt::format("{:02x}", fmt::join(path, "")));
}

bool IsValidPattern(std::string_view pattern) {
  return pattern.size() <= kMaxNameSize || GetUnescapedSize(pattern) <= kMaxNameSize;
}

bool MatchPattern(std::string_view pattern, std::string_view name) {
  if (pattern == "*" || pattern == "*.*") return true;
  const std::u32string text = DecodeFolded(name);
  if (text.size() > kMaxNameSize) return false;
  boost::unordered_flat_map<char32_t, Positions> positions(text.size());
  for (std::size_t index = 0; index < text.size(); ++index) positions[text[index]].set(index);
  const Positions periods = positions['.'];
  const Positions end = Positions().set(text.size());
  const Positions characters = ~FillUpwards(end);
  const Positions extension =
      FillUpwards(Positions().set(std::min(text.rfind('.'), text.size())) << 1);

  // Bit i is set if the symbols so far match the first i code points.
  Positions matched = 1;
  for (const char32_t symbol : DecodeFolded(pattern, kWildcards)) {
    Positions next;
    if (symbol == '*') {
      next = FillUpwards(matched);
    } else if (symbol == '<') {  // Any text without the last period.
      next = (FillUpwards(matched) & ~extension) | FillUpwards(matched & extension);
    } else if (symbol == '?') {
      next = (matched & characters) << 1;
    } else if (symbol == '>') {
      next = (matched & (periods | end)) | (matched & characters & ~periods) << 1;
    } else if (symbol == '"') {
      next = (matched & end) | (matched & periods) << 1;
    } else if (const auto entry = positions.find(symbol); entry != positions.end()) {
      next = (matched & entry->second) << 1;
    }
    if (next.none()) return false;
    matched = next;
  }
  return matched[text.size()];
}

std::string FoldPatternPrefix(std::string_view pattern) {
  return FoldName(pattern.substr(0, pattern.find_first_of(kWildcards)));
}

Result<std::string> NormalizePath(std::string_view path) {
  const auto is_separator = [](char byte) { return byte == '/' || byte == '\\'; };
  if (path.size() > kMaxPathSize) return Fail(Status::kObjectNameInvalid);
  if (!path.empty() && is_separator(path.front())) return Fail(Status::kInvalidParameter);
  std::string normalized;
  normalized.reserve(path.size() + 1);
  while (!path.empty()) {
    const std::string_view name(path.begin(), std::ranges::find_if(path, is_separator));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (name == "..") {
      if (normalized.empty()) return Fail(Status::kObjectPathSyntaxBad);
      normalized.resize(GetParentPath(normalized).size());
    } else if (!name.empty() && name != ".") {
      if (!IsValidName(name)) return Fail(Status::kObjectNameInvalid);
      normalized.append("/").append(name);
    }
  }
  return normalized;
}

}  // namespace godwit::files
