#include "namespace/transactions/hidden_link_sweeper.h"

#include "file_store/hidden_links.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "namespace/intents/recovery_gate.h"
#include "volumes/share_roots.h"

namespace godwit::files {

void HiddenLinkSweeper::StartSweep(const Tree& tree) {
  constexpr Duration kMinSweepInterval = 10s;
  const Time now = services_.environment.scheduler.GetTime();
  const auto [entry, is_new] = sweep_times_.try_emplace(tree.root->path, now);
  if (!is_new && now - entry->second < kMinSweepInterval) return;
  entry->second = now;
  tasks_.Spawn(SweepShare(&tree));
}

Task<> HiddenLinkSweeper::SweepShare(TreePointer tree) {
  const auto report_failure = [&](std::errc error) {
    services_.environment.logger.warn("cannot remove the hidden links of root_path={:?}: {}",
                                      tree->root->path, std::make_error_code(error).message());
  };
  const auto links = co_await services_.storage.Run(
      MakeVolumeJobKey(tree->options.file_system_id),
      [&](FileSystem& file_system) { return ListHiddenLinks(file_system, *tree); });
  if (!links) co_return report_failure(links.error());

  for (const Location& link : *links) {
    std::ignore = co_await services_.gate.WaitForTree(
        records::MakeFileKey(tree->options.file_system_id, tree->root->inode), tree->root->path);
    if (const auto stream_key = FindStreamKey(link)) {
      if (co_await services_.locks.ProbeOpen(*stream_key, {}) != Status::kSuccess) continue;
    }
    // This open excludes a replacement of the file, which could start to use the link. It finds a
    // link state if a handle has a hidden name.
    const auto grant = co_await services_.locks.Open(
        link.GetFileKey(), {.name = locking::kHiddenNameHash, .is_replacing = true});
    if (!grant) continue;
    Handle& handle = services_.handles.AddHandle(*tree, link, *grant->claim);
    // The replay of an intent can need the link, also that of another mount.
    if (services_.locks.FindLinkState(*grant->claim) == nullptr &&
        !services_.gate.IsBlocked(link.GetFileKey())) {
      services_.environment.counters.Increment("files.orphaned_links");
      const auto removed =
          co_await services_.storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
            return RemoveHiddenLink(file_system, link.path, handle.identity);
          });
      if (!removed) report_failure(removed.error());
    }
    std::ignore = co_await services_.handle_closer.Close(handle);
  }
}

}  // namespace godwit::files
