#pragma once

#include <string>

#include "effects/environment.h"
#include "effects/semaphore.h"
#include "effects/storage.h"
#include "membership/incarnation_file.h"

namespace godwit::membership {

// A proof of death usually releases a node's locks before its lease has ended. A client that guards
// something outside the share relies on that lease, and can miss the end of its connection. This
// keeps a file that makes the other nodes wait for the lease's end, for as long as a client may
// rely on it. It runs on the record loop.
class ClientLeaseMarker {
 public:
  ClientLeaseMarker(Environment environment, Storage& storage, std::string cluster_directory)
      : environment_(environment),
        storage_(storage),
        cluster_directory_(std::move(cluster_directory)),
        mutex_(environment.scheduler, 1) {}

  // Returns true once the file exists. It then does for at least kLeaseDuration.
  Task<bool> Publish() { return mutex_.RunWithPermit(CreateFile()); }
  // Removes the file now. Requires: this node has no session, and will get none.
  Task<> Withdraw();
  bool IsPublished() const { return is_published_; }

 private:
  Task<bool> CreateFile();
  Task<> RemoveFileWhenUnused();
  Task<bool> TryRemoveFile();
  Task<LogResult<>> SetFileExistence(bool should_exist);

  Environment environment_;
  Storage& storage_;
  const std::string cluster_directory_;
  Semaphore mutex_;
  bool is_published_ = false;
  Time removal_time_;
  TaskScope tasks_;
};

}  // namespace godwit::membership
