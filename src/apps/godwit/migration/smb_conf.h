#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "apps/godwit/errors.h"

namespace godwit::cli::migration {

inline constexpr std::string_view kGlobalSection = "global";

// A "name = value" line of Samba's configuration, or a section's header.
struct Parameter {
  bool IsHeader() const { return name.empty(); }

  std::string location;  // FILE:LINE
  std::string section;   // kGlobalSection, or a share's name.
  std::string name;      // In lower case.
  std::string key;       // NormalizeName(name)
  std::string value;
};

// Samba ignores letter case and spaces in a parameter's name.
std::string NormalizeName(std::string_view name);

// Splits a list at spaces, commas and semicolons outside double quotes, and removes those quotes.
std::vector<std::string> SplitList(std::string_view value);

// Returns the headers and parameters of the file `path`, in order. With `should_follow_includes`,
// an `include` is replaced by its file's content, unless it names the registry or has a variable.
// Errors name the line.
Result<std::vector<Parameter>, Error> ReadSmbConf(const std::string& path,
                                                  bool should_follow_includes);

}  // namespace godwit::cli::migration
