#include "sessions/tree_table.h"

#include <limits>
#include <utility>

#include "identity/names.h"
#include "sessions/private_directories.h"
#include "volumes/share_roots.h"

namespace godwit::sessions {
namespace {

constexpr std::ptrdiff_t kTreeBytes = 512;  // An estimate of memory.
constexpr std::uint64_t kUnknownPolicyVersion = std::numeric_limits<std::uint64_t>::max();

bool HasCurrentRoot(const files::Tree& tree, const Environment& environment) {
  return tree.root->IsCurrent(environment.scheduler.GetTime(), tree.options.max_cache_age);
}

}  // namespace

Task<Status> TreeTable::Connect(TreeId tree_id, std::string share) {
  co_await WaitForConnect(tree_id);
  connecting_tree_ids_.insert(tree_id);
  auto authorized = co_await Authorize({.share = std::move(share)});
  connecting_tree_ids_.erase(tree_id);
  tree_connect_completion_.NotifyAll();
  if (!authorized) co_return authorized.error();
  if (session_.has_ended) co_return Status::kSessionLost;
  if (const auto entry = trees_.find(tree_id); entry != trees_.end()) {
    if (entry->second.share != authorized->share) co_return Status::kInvalidParameter;
  } else if (trees_.size() >= session_.limits.max_tree_count ||
             (!trees_.empty() && !session_.charge.CheckAvailable(Resource::kMemoryBytes, 0))) {
    co_return Status::kInsufficientResources;
  } else if (trees_.size() >= charged_tree_count_) {
    ++charged_tree_count_;
    session_.charge.Adjust(Resource::kMemoryBytes, kTreeBytes);
  }
  trees_[tree_id] = std::move(*authorized);
  co_return Status::kSuccess;
}

Task<> TreeTable::WaitForConnect(TreeId tree_id) {
  while (connecting_tree_ids_.contains(tree_id)) co_await tree_connect_completion_.Wait();
}

bool TreeTable::IsWritable(TreeId tree_id) const {
  const auto entry = trees_.find(tree_id);
  return entry != trees_.end() && entry->second.tree && !entry->second.tree->options.is_read_only;
}

bool TreeTable::IsDfsRoot(TreeId tree_id) const {
  const auto entry = trees_.find(tree_id);
  return entry != trees_.end() && entry->second.tree && entry->second.tree->options.is_dfs_root;
}

bool TreeTable::IsContinuouslyAvailable(TreeId tree_id) const {
  const auto entry = trees_.find(tree_id);
  return entry != trees_.end() && entry->second.tree &&
         entry->second.tree->options.is_continuously_available;
}

bool TreeTable::HidesUnreadableEntries(TreeId tree_id) const {
  const auto entry = trees_.find(tree_id);
  return entry != trees_.end() && entry->second.tree &&
         entry->second.tree->options.hides_unreadable_entries;
}

Task<Result<TreeTable::Entry>> TreeTable::Authorize(Entry entry) {
  entry.policy_version = GetPolicyVersion();
  const std::string share = entry.home_share.empty() ? entry.share : entry.home_share;
  auto options = co_await policy_.AuthorizeShare(session_.user, share);
  if (options && !entry.home_share.empty()) {
    if (identity::FoldName(options->home_share) != identity::FoldName(share))
      co_return Fail(Status::kBadNetworkName);
    options->home_path = entry.home_path;
  }
  Result<files::TreePointer> tree = options.map([&](const auto&) { return entry.tree; });
  const bool has_same_options = options && entry.tree && entry.tree->options == *options;
  if (options && !(has_same_options && HasCurrentRoot(*entry.tree, session_.environment))) {
    tree = co_await files_.ConnectTree(*options);
    if (tree && has_same_options && (*tree)->root == entry.tree->root) tree = entry.tree;
  }
  // The share's file system ID can have been replaced during the connect, which is then refused.
  if (options && !tree && entry.policy_version != GetPolicyVersion()) {
    const auto latest = co_await policy_.AuthorizeShare(session_.user, share);
    if (latest && latest->file_system_id != options->file_system_id)
      co_return co_await Authorize(std::move(entry));
  }
  if (tree && !options->home_path.empty() && options->root_path != entry.checked_root_path) {
    const Status status =
        co_await PrepareHomeDirectory(files_, **tree, !options->requires_existing_home);
    if (status != Status::kSuccess) tree = Fail(status);
    entry.home_share = options->home_share;
    entry.home_path = options->home_path;
    entry.checked_root_path = options->root_path;
  }
  co_await lease_.WaitUntilValid();
  if (!tree) co_return Fail(tree.error());
  entry.tree = std::move(*tree);
  co_return entry;
}

ShareStatistics::Operation TreeTable::StartOperation(TreeId tree_id,
                                                     const records::BreakWait* break_wait) {
  const auto entry = trees_.find(tree_id);
  // A handle outlives its tree while a disconnect is closing it.
  if (entry == trees_.end()) return {statistics_[""], session_.environment.scheduler, break_wait};
  Entry& tree = entry->second;
  if (tree.statistics == nullptr) {
    const std::string& share = tree.home_share.empty() ? tree.share : tree.home_share;
    tree.statistics = &statistics_[identity::FoldName(share)];
  }
  return {*tree.statistics, session_.environment.scheduler, break_wait};
}

Task<Result<files::TreePointer>> TreeTable::Find(TreeId tree_id) {
  if (!connecting_tree_ids_.empty()) co_await WaitForConnect(tree_id);
  auto entry = trees_.find(tree_id);
  if (entry == trees_.end()) co_return Fail(Status::kNetworkNameDeleted);
  if (const files::TreePointer& tree = entry->second.tree;
      tree && entry->second.policy_version == GetPolicyVersion() &&
      HasCurrentRoot(*tree, session_.environment)) {
    co_return tree;
  }

  const auto authorized = co_await Authorize(entry->second);
  if (!authorized) {
    const bool is_removed = authorized.error() == Status::kBadNetworkName;
    co_return Fail(is_removed ? Status::kNetworkNameDeleted : authorized.error());
  }
  entry = trees_.find(tree_id);
  if (entry == trees_.end() || entry->second.share != authorized->share) {
    co_return Fail(Status::kNetworkNameDeleted);
  }
  entry->second = *authorized;
  co_return authorized->tree;
}

void TreeTable::Import(TreeId tree_id, Entry entry) {
  entry.policy_version = kUnknownPolicyVersion;
  trees_[tree_id] = std::move(entry);
}

void TreeTable::ReleaseRemovedRoots() {
  for (auto& [tree_id, entry] : trees_) {
    if (entry.tree && !entry.tree->root->IsShareRoot(entry.tree->root->path)) entry.tree = nullptr;
  }
}

const std::string& TreeTable::GetShareName(TreeId tree_id) const {
  static const std::string no_name;
  const auto entry = trees_.find(tree_id);
  return entry == trees_.end() ? no_name : entry->second.share;
}

}  // namespace godwit::sessions
