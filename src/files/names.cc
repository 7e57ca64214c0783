#include "files/names.h"

#include <algorithm>
#include <array>
#include <bitset>

#include <fmt/format.h>
#include <utf8proc.h>
#include <xxhash.h>

namespace godwit::files {
namespace {

using CodePoint = utf8proc_int32_t;

constexpr CodePoint kInvalidCodePoint = 0;  // No name contains it.
constexpr CodePoint kSharpS = 0xDF;

// Removes one code point from `text`, or one byte that does not start one.
CodePoint TakeCodePoint(std::string_view& text) {
  CodePoint code_point = static_cast<unsigned char>(text.front());
  utf8proc_ssize_t size = 1;
  if (code_point >= 0x80) {
    size = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                            std::ssize(text), &code_point);
  }
  text.remove_prefix(size > 0 ? size : 1);
  return size > 0 ? code_point : kInvalidCodePoint;
}

CodePoint FoldCodePoint(CodePoint code_point) {
  if (code_point < 0x80) {
    return code_point >= 'a' && code_point <= 'z' ? code_point - ('a' - 'A') : code_point;
  }
  if (code_point > 0xFFFF || code_point == kSharpS) return code_point;
  // One-way mappings, such as dotless i to I, would merge names that users consider distinct.
  const CodePoint upper = utf8proc_toupper(code_point);
  return utf8proc_tolower(upper) == code_point ? upper : code_point;
}

bool IsForbidden(CodePoint code_point) {
  switch (code_point) {
    case '"':
    case '*':
    case '/':
    case ':':
    case '<':
    case '>':
    case '?':
    case '\\':
    case '|':
      return true;
    default:
      return code_point < 0x20;
  }
}

std::u32string DecodeFolded(std::string_view text) {
  std::u32string folded;
  while (!text.empty()) folded.push_back(FoldCodePoint(TakeCodePoint(text)));
  return folded;
}

template <typename Buffer>
Buffer Fold(std::string_view name) {
  Buffer folded;
  while (!name.empty()) {
    const CodePoint code_point = FoldCodePoint(TakeCodePoint(name));
    if (code_point < 0x80) {
      folded.push_back(static_cast<char>(code_point));
    } else {
      std::array<utf8proc_uint8_t, 4> bytes{};
      folded.append(bytes.begin(), bytes.begin() + utf8proc_encode_char(code_point, bytes.data()));
    }
  }
  return folded;
}

}  // namespace

bool IsValidName(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) return false;
  while (!name.empty()) {
    if (IsForbidden(TakeCodePoint(name))) return false;
  }
  return true;
}

bool IsReservedName(std::string_view name) {
  if (name.ends_with('.') || name.ends_with(' ')) return true;
  const std::string stem = FoldName(name.substr(0, name.find('.')));
  if (stem == "CON" || stem == "PRN" || stem == "AUX" || stem == "NUL") return true;
  return stem.size() == 4 && (stem.starts_with("COM") || stem.starts_with("LPT")) &&
         stem[3] >= '1' && stem[3] <= '9';
}

std::string FoldName(std::string_view name) { return Fold<std::string>(name); }

std::uint64_t HashName(std::string_view name, std::uint64_t seed) {
  const auto folded = Fold<fmt::memory_buffer>(name);  // Does not allocate.
  return XXH3_64bits_withSeed(folded.data(), folded.size(), seed);
}

bool MatchPattern(std::string_view pattern, std::string_view name) {
  if (pattern == "*") return true;
  if (name.size() > kMaxNameSize) return false;
  const std::u32string text = DecodeFolded(name);
  const std::size_t last_period = text.rfind('.');
  // Bit i is set if the symbols so far match the first i code points.
  using Prefixes = std::bitset<kMaxNameSize + 1>;
  Prefixes matched = 1;
  for (const char32_t symbol : DecodeFolded(pattern)) {
    Prefixes next;
    for (std::size_t index = 0; index <= text.size(); ++index) {
      const bool is_end = index == text.size();
      const bool is_period = !is_end && text[index] == '.';
      if (symbol == '*' || symbol == '<') {
        if (matched[index]) next.set(index);
        if (next[index] && !is_end && (symbol == '*' || index != last_period)) next.set(index + 1);
      } else if (!matched[index]) {
        continue;
      } else if ((symbol == '>' && (is_end || is_period)) || (symbol == '"' && is_end)) {
        next.set(index);
      } else if (!is_end && (symbol == text[index] || symbol == '?' || symbol == '>' ||
                             (symbol == '"' && is_period))) {
        next.set(index + 1);
      }
    }
    matched = next;
  }
  return matched[text.size()];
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
