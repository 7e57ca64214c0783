#include "apps/godwit/remote_path.h"

#include <filesystem>

namespace godwit::cli {

RemotePath RemotePath::Parse(std::string_view text) {
  RemotePath result;
  for (const std::filesystem::path& name : std::filesystem::path(text).relative_path()) {
    if (result.share.empty()) {
      result.share = name;
    } else if (!name.empty()) {
      result = result.GetChild(name.native());
    }
  }
  return result;
}

RemotePath RemotePath::GetChild(std::string_view name) const {
  return {share, (path.empty() ? "" : path + "/").append(name)};
}

RemotePath RemotePath::GetSibling(std::string_view name) const {
  return {share, path.substr(0, path.rfind('/') + 1).append(name)};
}

Task<Result<RemotePath, client::Error>> ResolveDestination(client::Session& session,
                                                           std::string destination,
                                                           std::string name) {
  const RemotePath remote = RemotePath::Parse(destination);
  if (destination.ends_with('/')) co_return remote.GetChild(name);
  const auto info = co_await remote.GetShare(session).Stat(remote.path);
  if (info && info->is_directory()) co_return remote.GetChild(name);
  if (info || info.error().status == Status::kObjectNameNotFound) co_return remote;
  co_return Fail(info.error());
}

}  // namespace godwit::cli
