#include "apps/godwit/migration/smb_conf.h"

#include <filesystem>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "apps/godwit/text_input.h"

namespace godwit::cli::migration {
namespace {

constexpr std::size_t kMaxTotalSize = std::size_t{8} << 20;
constexpr int kMaxIncludeDepth = 16;
constexpr std::size_t kMaxQuotedSize = 80;

std::string CollapseSpaces(std::string text) {
  absl::RemoveExtraAsciiWhitespace(&text);
  return text;
}

class Reader {
 public:
  explicit Reader(bool should_follow_includes) : should_follow_includes_(should_follow_includes) {}

  CommandResult ReadFile(const std::string& path, int include_depth) {
    const auto text = ReadTextFile(path, kMaxTotalSize);
    if (!text) return Fail(text.error());
    total_size_ += text->size();
    if (total_size_ > kMaxTotalSize) {
      return FailUsage(fmt::format("with {:?} the files are too large; expected at most {} bytes",
                                   path, kMaxTotalSize));
    }
    const std::vector<std::string> lines = absl::StrSplit(*text, '\n');
    for (std::size_t index = 0; index < lines.size(); ++index) {
      const std::string location = fmt::format("{}:{}", path, index + 1);
      std::string line(absl::StripAsciiWhitespace(lines[index]));
      if (line.empty() || line.front() == '#' || line.front() == ';') continue;
      while (line.ends_with('\\') && index + 1 < lines.size()) {
        line.pop_back();
        line += std::string(absl::StripTrailingAsciiWhitespace(lines[++index]));
      }
      if (auto read = ReadLine(line, location, path, include_depth); !read) return read;
    }
    return {};
  }

  std::vector<Parameter> TakeParameters() { return std::move(parameters_); }

 private:
  CommandResult ReadLine(const std::string& line, const std::string& location,
                         const std::filesystem::path& path, int include_depth) {
    const bool is_header = line.starts_with('[');
    const std::size_t end = line.find(is_header ? ']' : '=');
    const std::size_t start = is_header ? 1 : 0;
    const std::string name = CollapseSpaces(line.substr(start, end - start));
    if (end == std::string::npos || name.empty()) {
      return FailUsage(fmt::format(R"({}: {:?} is invalid; expected "[SECTION]" or "NAME = VALUE")",
                                   location, line.substr(0, kMaxQuotedSize)));
    }
    if (is_header) {
      const bool is_global = NormalizeName(name) == "global" || NormalizeName(name) == "globals";
      section_ = is_global ? kGlobalSection : name;
      parameters_.push_back({location, section_});
      return {};
    }
    Parameter parameter{location, section_, absl::AsciiStrToLower(name), NormalizeName(name),
                        CollapseSpaces(line.substr(end + 1))};
    if (parameter.key != "include" || !should_follow_includes_ || parameter.value.empty() ||
        absl::EqualsIgnoreCase(parameter.value, "registry") ||
        absl::StrContains(parameter.value, '%')) {
      parameters_.push_back(std::move(parameter));
      return {};
    }
    if (include_depth == kMaxIncludeDepth) {
      return FailUsage(
          fmt::format("{}: include={:?} is nested too deeply; expected at most {} levels", location,
                      parameter.value, kMaxIncludeDepth));
    }
    return ReadFile(path.parent_path() / parameter.value, include_depth + 1);
  }

  bool should_follow_includes_;
  std::string section_{kGlobalSection};
  std::size_t total_size_ = 0;
  std::vector<Parameter> parameters_;
};

}  // namespace

std::string NormalizeName(std::string_view name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(std::string(name)), {{" ", ""}, {"\t", ""}});
}

std::vector<std::string> SplitList(std::string_view value) {
  std::vector<std::string> elements(1);
  bool is_quoted = false;
  for (const char character : value) {
    if (character == '"') {
      is_quoted = !is_quoted;
    } else if (is_quoted || std::string_view(" \t,;").find(character) == std::string_view::npos) {
      elements.back() += character;
    } else {
      elements.emplace_back();
    }
  }
  std::erase(elements, "");
  return elements;
}

Result<std::vector<Parameter>, Error> ReadSmbConf(const std::string& path,
                                                  bool should_follow_includes) {
  Reader reader(should_follow_includes);
  return reader.ReadFile(path, /*include_depth=*/0).map([&] { return reader.TakeParameters(); });
}

}  // namespace godwit::cli::migration
