#include "node/dfs_administration.h"

#include <algorithm>

#include "file_store/names.h"
#include "inspection/share_access.h"

namespace godwit::node {
namespace {

using persistent::FailRequest;

// Of a symbolic link's content on every supported storage, with room for its prefix.
constexpr std::size_t kMaxTargetListSize = 1000;
// A listing reads every directory of the share.
constexpr std::size_t kMaxListedEntryCount = 100'000;

tl::unexpected<persistent::Error> FailPath(Status status, const proto::DfsRequest& request) {
  return FailRequest(status, "share={:?} path={:?}: {}", request.share(), request.link().path(),
                     GetStatusName(status));
}

Task<sessions::AdminResult> AddLink(files::FileService& files, const files::Tree& tree,
                                    const proto::DfsRequest& request) {
  files::DfsLink link{request.link().path()};
  for (const std::string& target : request.link().targets()) {
    auto normalized = files::NormalizeDfsTarget(target);
    if (!normalized) {
      co_return FailRequest(
          Status::kInvalidParameter,
          R"(target={:?} is invalid; expected \\SERVER\SHARE[\PATH] without a comma)", target);
    }
    link.targets.push_back(*std::move(normalized));
  }
  if (const std::size_t size = files::EncodeDfsTargets(link.targets).size();
      link.targets.empty() || size > kMaxTargetListSize) {
    co_return FailRequest(Status::kInvalidParameter,
                          "the targets have size={}; expected at least one, and at most {} bytes",
                          size, kMaxTargetListSize);
  }
  const Status status = co_await files.CreateDfsLink(tree, std::move(link));
  if (status != Status::kSuccess) co_return FailPath(status, request);
  co_return proto::AdminResponse();
}

Task<sessions::AdminResult> RemoveLink(files::FileService& files, const files::Tree& tree,
                                       const proto::DfsRequest& request) {
  const auto link = co_await files.FindDfsLink(tree, request.link().path());
  if (!link && link.error() != Status::kObjectNameNotFound)
    co_return FailPath(link.error(), request);
  if (!link || files::FoldName(*files::NormalizePath(link->path)) !=
                   files::FoldName(files::NormalizePath(request.link().path()).value_or(""))) {
    co_return FailRequest(Status::kObjectNameNotFound, "share={:?} has no DFS link at path={:?}",
                          request.share(), request.link().path());
  }
  const Status status = co_await files.DeletePath(tree, link->path);
  if (status != Status::kSuccess) co_return FailPath(status, request);
  co_return proto::AdminResponse();
}

Task<sessions::AdminResult> ListLinks(files::FileService& files, const files::Tree& tree,
                                      const proto::DfsRequest& request) {
  proto::AdminResponse response;
  auto& links = *response.mutable_dfs_list()->mutable_links();
  std::vector<std::pair<std::string, std::string>> pending{
      {request.link().path(), ""}};  // With cursors.
  for (std::size_t entry_count = 0; !pending.empty();) {
    const auto [directory, cursor] = std::move(pending.back());
    pending.pop_back();
    const auto page = co_await files.ListPath(tree, directory, {.cursor = cursor});
    if (!page)
      co_return FailRequest(page.error(), "cannot list path={:?}: {}", directory,
                            GetStatusName(page.error()));
    if (!page->is_last) pending.emplace_back(directory, page->GetCursorAfter(page->entries.back()));
    entry_count += page->entries.size();
    if (entry_count > kMaxListedEntryCount) {
      co_return FailRequest(
          Status::kInsufficientResources,
          "share={:?} has over {} entries; expected the path of a smaller directory",
          request.share(), kMaxListedEntryCount);
    }
    for (const files::ListEntry& entry : page->entries) {
      const std::string path = directory.empty() ? entry.name : directory + "/" + entry.name;
      if (entry.info.is_directory && !entry.is_symbolic_link) pending.emplace_back(path, "");
      if (!entry.info.is_dfs_link) continue;
      const auto link = co_await files.FindDfsLink(tree, path);
      if (!link) continue;  // It has just been removed.
      proto::DfsLinkEntry& listed = *links.Add();
      listed.set_path(link->path);
      listed.mutable_targets()->Assign(link->targets.begin(), link->targets.end());
    }
  }
  std::ranges::sort(links, {}, &proto::DfsLinkEntry::path);
  co_return response;
}

}  // namespace

Task<sessions::AdminResult> ExecuteDfsRequest(files::FileService& files,
                                              identity::IdentityService& identities,
                                              const proto::DfsRequest& request) {
  const auto share = co_await identities.FindShare(request.share());
  if (!share) co_return FailPath(Status::kBadNetworkName, request);
  files::TreeOptions options = inspection::MakePrivilegedOptions(*share);
  options.is_dfs_root = true;  // A link exists whether or not its share refers clients.
  const auto tree = co_await files.ConnectTree(std::move(options));
  if (!tree) co_return FailPath(tree.error(), request);
  if (request.action() == proto::DfsRequest::REMOVE)
    co_return co_await RemoveLink(files, **tree, request);
  if (request.action() != proto::DfsRequest::ADD)
    co_return co_await ListLinks(files, **tree, request);
  auto added = co_await AddLink(files, **tree, request);
  if (!added || share->is_dfs_root()) co_return added;
  proto::AdminRequest change;
  change.mutable_share_set()->set_name(request.share());
  change.mutable_share_set()->set_is_dfs_root(true);
  co_return co_await identities.ExecuteRequest(change);
}

}  // namespace godwit::node
