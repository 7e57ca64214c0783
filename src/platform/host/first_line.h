#pragma once

#include <istream>
#include <string>
#include <string_view>

namespace godwit::platform {

// Reads a password or a secret. A UTF-8 byte order mark and the line ending are not part of it.
inline std::string ReadFirstLine(std::istream& input) {
  constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
  std::string line;
  std::getline(input, line);
  if (line.starts_with(kUtf8ByteOrderMark)) line.erase(0, kUtf8ByteOrderMark.size());
  if (line.ends_with('\r')) line.pop_back();
  return line;
}

}  // namespace godwit::platform
