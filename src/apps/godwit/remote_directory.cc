#include "apps/godwit/remote_directory.h"

namespace godwit::cli {
namespace {

Task<bool> IsDirectory(client::Share share, std::string path) {
  const auto info = co_await share.Stat(std::move(path));
  co_return info && info->is_directory();
}

}  // namespace

CommandTask EnsureDirectory(client::Share share, std::string path) {
  if (!co_await IsDirectory(share, path)) {
    // After a collision, another client may have created it meanwhile. After any other failure, a
    // directory that exists can be incomplete.
    const auto created = co_await share.MakeDirectory(path);
    if (created || created.error().status != Status::kObjectNameCollision) co_return created;
    if (!co_await IsDirectory(share, path)) co_return created;
  }
  // A stat shows a delete-pending name too.
  const auto directory = co_await share.Open(
      path, {.access = proto::ACCESS_RIGHT_NONE,
             .share_access =
                 proto::SHARE_ACCESS_READ | proto::SHARE_ACCESS_WRITE | proto::SHARE_ACCESS_DELETE,
             .kind = proto::OpenRequest::DIRECTORY});
  if (directory) co_return co_await directory->Close();
  if (directory.error().status == Status::kAccessDenied) co_return {};
  co_return Fail(directory.error());
}

}  // namespace godwit::cli
