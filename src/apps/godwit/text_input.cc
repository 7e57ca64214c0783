#include "apps/godwit/text_input.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "apps/godwit/local_file.h"
#include "identity/names.h"

namespace godwit::cli {

Result<std::string, Error> ReadTextFile(const std::string& path, std::size_t max_size) {
  const bool is_standard_input = path == kStandardStream;
  const std::string name = is_standard_input ? "standard input" : path;
  const platform::UniqueDescriptor file(
      is_standard_input ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (*file < 0) return FailSystemCall("open", name);
  std::string text;
  if (const auto read = ReadBytes(*file, max_size + 1, text, name); !read)
    return Fail(read.error());
  if (text.size() > max_size) {
    return FailUsage(fmt::format("{:?} is too large; expected at most {} bytes", name, max_size));
  }
  if (text.find('\0') != std::string::npos) {
    return FailUsage(
        fmt::format("{:?} has zero bytes, as text in UTF-16 does; expected UTF-8", name));
  }
  if (!identity::IsUtf8(text)) {
    return FailUsage(fmt::format(
        R"({:?} has another encoding, such as Windows-1252; expected UTF-8 (in Excel: "CSV UTF-8"))",
        name));
  }
  // Concatenated files have a byte order mark each.
  return absl::StrReplaceAll(text, {{"\xEF\xBB\xBF", ""}, {"\r\n", "\n"}, {"\r", "\n"}});
}

std::string PromptForPassword(const char* prompt) {
  const char* const password = getpass(prompt);
  return password == nullptr ? "" : password;
}

// In `while read name; do godwit user add "$name"; done < names`, standard input has the next
// names. It then has several lines, or the shell has already read a part of it.
Result<std::string, Error> ReadPasswordLine() {
  constexpr std::size_t kMaxInputSize = std::size_t{1} << 20;
  const bool is_partly_read = lseek(STDIN_FILENO, 0, SEEK_CUR) > 0;
  auto text = ReadTextFile(std::string(kStandardStream), kMaxInputSize);
  if (!text) return text;
  text->erase(text->find_last_not_of('\n') + 1);
  if (!is_partly_read && text->find('\n') == std::string::npos) return text;
  return FailUsage(
      "standard input has other lines than the password, as in a shell loop over names; expected "
      "only "
      "the password. `godwit user import` adds many users");
}

}  // namespace godwit::cli
