#pragma once

#include "effects/background_task.h"
#include "namespace/resolution/path_resolver.h"

namespace godwit::files {

// A request can use any comparison of its path that began after its arrival. After a wait of this
// length it makes another.
inline constexpr Duration kMaxPathCheckAge = 100ms;

// Runs PathResolver::VerifyDirectory beside the next steps of one attempt of an open. The owner
// awaits GetStatus before its first change, and before it destroys this object.
class PathCheck {
 public:
  PathCheck(Scheduler& scheduler, PathResolver& resolver, const Tree& tree)
      : scheduler_(scheduler), resolver_(resolver), tree_(tree), tasks_(scheduler) {}

  // Does nothing if the latest check is of the same directory, and not older than kMaxPathCheckAge.
  void Start(const Directory& directory);
  // Makes the calls of a later PathResolver::OpenDirectory meanwhile, if they are slow.
  void PrefetchDirectory(const Directory& directory);

  // Waits for all of those, and returns the first failure of a check.
  Task<Status> GetStatus();

  // That of the latest check, or Time::min().
  Time GetStartTime() const { return start_time_; }

 private:
  Task<> VerifyDirectory(Directory directory);

  Scheduler& scheduler_;
  PathResolver& resolver_;
  const Tree& tree_;
  std::string path_;
  FileIdentity identity_;
  Time start_time_ = Time::min();
  Status status_ = Status::kSuccess;
  BackgroundTask tasks_;
};

}  // namespace godwit::files
