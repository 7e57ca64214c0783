#include "frontend/smb/commands/dfs_controls.h"

#include <algorithm>

#include "file_store/names.h"
#include "frontend/smb/wire/dfs_referrals.h"

namespace godwit::frontend::smb {
namespace {

constexpr Status kNotFound{0xC0000225};
constexpr std::uint32_t kDfsOperationsFlag = 0x10000000;

// The request arrives in IPC$, so it needs a tree of its own.
Task<Result<files::DfsLink>> FindLink(Exchange& exchange, const DfsPath& path) {
  sessions::Session& session = exchange.GetCoreSession();
  const sessions::TreeId tree_id = exchange.chain.session->AllocateTreeId();
  const Status status = co_await session.GetTrees().Connect(tree_id, std::string(path.share));
  if (status != Status::kSuccess) co_return Fail(status);
  auto link = co_await session.GetOperations().CallOnTree(tree_id, &files::FileService::FindDfsLink,
                                                          path.path);
  std::ignore = co_await session.DisconnectTree(tree_id);
  co_return link;
}

// Returns the size of as many names at the start of `path` as `link_path` has.
std::size_t FindPrefixSize(std::string_view path, std::string_view link_path) {
  std::size_t end = 0;
  for (auto count = std::ranges::count(link_path, '/'); count >= 0; --count)
    end = path.find_first_of("\\/", path.find_first_not_of("\\/", end));
  return std::min(end, path.size());
}

}  // namespace

Task<Result<std::string>> GetDfsReferrals(Exchange& exchange, std::string_view input,
                                          bool is_extended) {
  const auto request = ParseReferralRequest(input, is_extended);
  if (!request) co_return Fail(Status::kInvalidParameter);
  const auto path = ParseDfsPath(request->path);
  if (!path) co_return Fail(kNotFound);
  const auto share = co_await exchange.connection.GetServer().sessions.GetPolicy().AuthorizeShare(
      exchange.GetCoreSession().GetUser(), std::string(path->share));
  if (!share || !share->is_dfs_root) co_return Fail(kNotFound);
  if (request->max_version < 2) co_return Fail(Status::kNotSupported);

  Result<files::DfsLink> link = Fail(Status::kObjectNameNotFound);
  if (!path->path.empty()) link = co_await FindLink(exchange, *path);
  if (link) {
    const std::size_t size = path->root.size() + 1 + FindPrefixSize(path->path, link->path);
    co_return EncodeReferrals(request->max_version, request->path.substr(0, size), link->targets,
                              /*is_root=*/false);
  }
  if (link.error() != Status::kObjectNameNotFound) co_return Fail(link.error());
  const std::string root =
      "\\" + std::string(path->root.substr(path->root.find_first_not_of('\\')));
  co_return EncodeReferrals(request->max_version, path->root, {&root, 1}, /*is_root=*/true);
}

void RemoveDfsPrefix(const Exchange& exchange, std::string& path) {
  if (!exchange.header.HasFlag(kDfsOperationsFlag)) return;
  const auto parts = ParseDfsPath(path);
  const std::string& share =
      exchange.GetCoreSession().GetTrees().GetShareName(exchange.chain.tree_id);
  if (parts && files::FoldName(parts->share) == files::FoldName(share))
    path = std::string(parts->path);
}

}  // namespace godwit::frontend::smb
