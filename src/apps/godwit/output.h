#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <boost/json/value.hpp>

namespace godwit::cli {

// Returns `text` as it is if all of it is printable, and otherwise quoted and escaped, so that it
// cannot control a terminal or forge a line.
std::string EscapeText(std::string_view text);

// Rows of cells. The first row is usually the header.
using Table = std::vector<std::vector<std::string>>;

// Prints aligned columns, and escapes each cell.
void PrintTable(Table table);

// Prints one line.
void PrintJson(const boost::json::value& value);

}  // namespace godwit::cli
