#include "apps/godwit/output.h"

#include <algorithm>

#include <boost/json/serialize.hpp>
#include <fmt/format.h>

namespace godwit::cli {

std::string EscapeText(std::string_view text) {
  std::string quoted = fmt::format("{:?}", text);
  // DOMAIN\NAME stays as it is. Only quoted text starts with a quotation mark, so that is
  // unambiguous.
  const std::size_t escape_count = std::ranges::count(text, '\\') + std::ranges::count(text, '"');
  const bool is_printable = quoted.size() == text.size() + escape_count + 2;
  return is_printable && !text.starts_with('"') ? std::string(text) : quoted;
}

void PrintTable(Table table) {
  std::vector<std::size_t> widths;
  for (std::vector<std::string>& row : table) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index < row.size(); ++index) {
      row[index] = EscapeText(row[index]);
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const std::vector<std::string>& row : table) {
    std::string line;
    for (std::size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:{}}", row[index], widths[index] + 2);
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

void PrintJson(const boost::json::value& value) {
  fmt::print("{}\n", boost::json::serialize(value));
}

}  // namespace godwit::cli
