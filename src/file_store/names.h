#pragma once

// The syntax and comparison of names and paths.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace godwit::files {

// In bytes of UTF-8.
inline constexpr std::size_t kMaxNameSize = 255;
inline constexpr std::size_t kMaxPathSize = 4095;

// Returns false if a client's `name` is empty, too long, not UTF-8, or has a character that Windows
// forbids. An escape counts as the one byte that it stands for.
bool IsValidName(std::string_view name);

// Returns true for the stored names that the daemon keeps for itself, which no client can reach:
// ".godwit:" and a word. Version 0.1.0 could leave links with numbers there, which users may
// delete.
bool IsInternalName(std::string_view name);

// Returns the form in which clients see a stored name or path. Each character that Windows forbids,
// and each byte that is not UTF-8, becomes an *escape*: a private-use character from U+F001 to
// U+F0FF. The escapes of characters are those that Linux and macOS clients decode.
std::string EscapeName(std::string_view name);

// Escapes `name` and maps each UTF-16 code unit to upper case. Names are equivalent if the results
// are equal, so a lookup finds a stored name by its escaped form as it does by another case.
std::string FoldName(std::string_view name);

// Equal for equivalent names, on every node.
std::uint64_t HashName(std::string_view name, std::uint64_t seed = 0);

// Unlike HashName, it distinguishes the spellings of a path.
std::uint64_t HashStoredPath(std::string_view path);

// Returns false if `pattern` is longer than any name.
bool IsValidPattern(std::string_view pattern);

// Implements the wildcards of MS-FSA 2.1.4.4, ignoring case. "*.*" matches every name.
bool MatchPattern(std::string_view pattern, std::string_view name);
// Returns what FoldName of each name that matches `pattern` starts with.
std::string FoldPatternPrefix(std::string_view pattern);

// Returns a client's `path` with '/' before each name, and without "." and "..". The root is "".
Result<std::string> NormalizePath(std::string_view path);

// The remaining functions take paths of that form.

inline std::string_view GetParentPath(std::string_view path) {
  return path.substr(0, path.rfind('/'));
}

inline std::string_view GetLastName(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

inline std::string JoinPath(std::string_view directory, std::string_view name) {
  return std::string(directory).append("/").append(name);
}

inline std::string ToSystemPath(std::string_view absolute_path) {
  return std::string(absolute_path.empty() ? "/" : absolute_path);
}

// A directory is not below itself.
inline bool IsBelow(std::string_view path, std::string_view directory) {
  return path.size() > directory.size() && path[directory.size()] == '/' &&
         path.starts_with(directory);
}

inline bool IsAtOrBelow(std::string_view path, std::string_view directory) {
  return path == directory || IsBelow(path, directory);
}

}  // namespace godwit::files
