#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "apps/godwit/errors.h"

namespace godwit::cli {

struct CsvRow {
  std::size_t number = 0;                    // As a spreadsheet shows it.
  std::map<std::string, std::string> cells;  // The nonempty ones, by column name.
};

// Parses UTF-8 text whose first nonempty row names the columns, in any order and letter case. The
// separator is that row's: a comma, a semicolon or a tab. Omits empty rows. The error names the
// row.
Result<std::vector<CsvRow>, std::string> ParseCsvTable(std::string_view text,
                                                       std::span<const std::string_view> columns);

}  // namespace godwit::cli
