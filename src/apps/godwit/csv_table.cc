#include "apps/godwit/csv_table.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <csv.h>
#include <fmt/format.h>

namespace godwit::cli {
namespace {

using Cells = std::vector<std::string>;

bool IsBlank(const std::string& cell) { return absl::StripAsciiWhitespace(cell).empty(); }

Result<std::vector<Cells>, std::string> SplitRows(std::string_view text, char separator) {
  std::vector<Cells> rows(1);
  const auto add_cell = [](void* data, std::size_t size, void* context) {
    static_cast<std::vector<Cells>*>(context)->back().emplace_back(static_cast<char*>(data), size);
  };
  const auto end_row = [](int /*terminator*/, void* context) {
    static_cast<std::vector<Cells>*>(context)->emplace_back();
  };
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL | CSV_APPEND_NULL);
  csv_set_delim(&parser, separator);
  // A space can be part of a password.
  csv_set_space_func(&parser, [](unsigned char /*character*/) { return 0; });
  const bool is_valid =
      csv_parse(&parser, text.data(), text.size(), add_cell, end_row, &rows) == text.size() &&
      csv_fini(&parser, add_cell, end_row, &rows) == 0;
  csv_free(&parser);
  if (is_valid) return rows;
  return Fail(fmt::format("row {} has a misplaced quotation mark", rows.size()));
}

Result<Cells, std::string> ParseHeader(Cells cells, std::span<const std::string_view> columns) {
  for (auto cell = cells.begin(); cell != cells.end(); ++cell) {
    *cell = absl::AsciiStrToLower(absl::StripAsciiWhitespace(*cell));
    if (cell->empty()) continue;
    if (std::ranges::count(columns, *cell) == 0) {
      return Fail(
          fmt::format("the first row has the column {:?}; expected a header with columns of {}",
                      *cell, fmt::join(columns, ", ")));
    }
    if (std::find(cells.begin(), cell, *cell) != cell) {
      return Fail(fmt::format("the header has the column {:?} twice", *cell));
    }
  }
  return cells;
}

}  // namespace

Result<std::vector<CsvRow>, std::string> ParseCsvTable(std::string_view text,
                                                       std::span<const std::string_view> columns) {
  // Excel reads and keeps a first line such as "sep=;", which has the separator like a header does.
  const std::size_t start = std::min(text.find_first_not_of(" \n"), text.size());
  const std::size_t index = text.find_first_of(",;\t\n", start);
  const char separator = index == std::string_view::npos || text[index] == '\n' ? ',' : text[index];
  if (text.starts_with("sep=")) text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  const auto rows = SplitRows(text, separator);
  if (!rows) return Fail(rows.error());

  Cells header;
  std::vector<CsvRow> table;
  for (std::size_t number = 1; number <= rows->size(); ++number) {
    const Cells& cells = (*rows)[number - 1];
    if (std::ranges::all_of(cells, IsBlank)) continue;
    if (header.empty()) {
      auto parsed = ParseHeader(cells, columns);
      if (!parsed) return Fail(parsed.error());
      header = std::move(*parsed);
      continue;
    }
    CsvRow& row = table.emplace_back(CsvRow{number});
    for (std::size_t column = 0; column < cells.size(); ++column) {
      if (IsBlank(cells[column])) continue;
      if (column >= header.size() || header[column].empty()) {
        return Fail(fmt::format("row {} has a value in column {}, which the header does not name",
                                number, column + 1));
      }
      row.cells[header[column]] = cells[column];
    }
  }
  return table;
}

}  // namespace godwit::cli
