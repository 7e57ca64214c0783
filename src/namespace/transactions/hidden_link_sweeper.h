#pragma once

#include <map>
#include <string>

#include "base/task.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "file_store/tree.h"
#include "records/lock_service.h"

namespace godwit::files {

class HandleCloser;
class HandleTable;
class RecoveryGate;

// Removes the hidden links that no handle uses: those whose handles all died with their nodes,
// those of an interrupted hard link, and those whose removal has failed. It reads one small
// directory, never the share.
class HiddenLinkSweeper {
 public:
  struct Services {
    Environment environment;
    Storage& storage;
    records::LockService& locks;
    RecoveryGate& gate;
    HandleTable& handles;
    HandleCloser& handle_closer;
  };

  explicit HiddenLinkSweeper(Services services) : services_(services) {}

  // A node may have died, so every share is due again.
  void HandleView() { sweep_times_.clear(); }

  // Sweeps the tree's share in the background, unless that has just been done in this view.
  void StartSweep(const Tree& tree);

 private:
  Task<> SweepShare(TreePointer tree);

  Services services_;
  std::map<std::string, Time> sweep_times_;  // By root path.
  TaskScope tasks_;
};

}  // namespace godwit::files
