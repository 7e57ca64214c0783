#include "apps/godwit/remote_path.h"

#include <algorithm>
#include <filesystem>

namespace godwit::cli {

RemotePath RemotePath::Parse(std::string_view argument) {
  std::string text(argument);
  std::ranges::replace(text, '\\', '/');
  RemotePath result;
  for (const std::filesystem::path& name : std::filesystem::path(text).relative_path()) {
    if (result.share.empty()) {
      result.share = name;
    } else if (name == ".." && !result.path.empty() && result.GetFileName() != "..") {
      const std::size_t separator = result.path.rfind('/');
      result.path.resize(separator == std::string::npos ? 0 : separator);
    } else if (!name.empty() && name != ".") {
      result = result.GetChild(name.native());
    }
  }
  result.has_final_separator = text.ends_with('/');
  return result;
}

RemotePath RemotePath::GetChild(std::string_view name) const {
  return {share, (path.empty() ? "" : path + "/").append(name)};
}

RemotePath RemotePath::GetSibling(std::string_view name) const {
  return {share, path.substr(0, path.rfind('/') + 1).append(name)};
}

}  // namespace godwit::cli
