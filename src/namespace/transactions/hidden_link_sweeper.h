#pragma once

#include <set>
#include <string>

#include "base/task.h"
#include "file_store/tree.h"

namespace godwit::files {

struct Context;
class FileService;

// Removes the hidden links that no handle uses: those whose handles all died with their nodes, and
// those of an interrupted hard link. It reads one small directory, never the share.
class HiddenLinkSweeper {
 public:
  explicit HiddenLinkSweeper(Context& context) : context_(context) {}

  // A node may have died, so every share is due again.
  void HandleView() { swept_root_paths_.clear(); }

  // Sweeps the tree's share in the background, unless that was done in this view.
  void StartSweep(FileService& service, const Tree& tree);

 private:
  Task<> SweepShare(FileService& service, TreePointer tree);

  Context& context_;
  std::set<std::string> swept_root_paths_;
  TaskScope tasks_;
};

}  // namespace godwit::files
