#include "namespace/resolution/link_targets.h"

#include "file_store/names.h"

namespace godwit::files {
namespace {

// Removes the first name from `path`, and returns it. It is empty between two separators.
std::string_view TakeFirstName(std::string_view& path) {
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(std::min(path.size(), name.size() + 1));
  return name;
}

}  // namespace

Result<std::string> EnterShare(std::string_view root, std::string_view path) {
  std::string directory;
  std::string rest;
  while (!path.empty()) {
    const std::string_view name = TakeFirstName(path);
    if (name.empty() || name == ".") continue;
    if (name == ".." && rest.empty()) {
      directory.resize(GetParentPath(directory).size());
    } else if (directory != root) {
      directory = JoinPath(directory, name);
      if (!IsAtOrBelow(root, directory)) return Fail(Status::kAccessDenied);
    } else {
      if (name != ".." && !IsValidName(name)) return Fail(Status::kAccessDenied);
      rest.append("/").append(name);
    }
  }
  if (directory != root) return Fail(Status::kAccessDenied);
  return rest;
}

}  // namespace godwit::files
