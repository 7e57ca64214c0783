#include "namespace/resolution/path_check.h"

namespace godwit::files {

void PathCheck::Start(const Directory& directory) {
  const Time now = scheduler_.GetTime();
  if (start_time_ > now - kMaxPathCheckAge && path_ == directory.path &&
      identity_ == GetIdentity(directory.metadata)) {
    return;
  }
  path_ = directory.path;
  identity_ = GetIdentity(directory.metadata);
  start_time_ = now;
  tasks_.Start(VerifyDirectory(directory.CopyAddress()));
}

void PathCheck::PrefetchDirectory(const Directory& directory) {
  if (resolver_.NeedsPrefetch(tree_, directory))
    tasks_.Start(resolver_.PrefetchDirectory(tree_, directory.CopyAddress()));
}

Task<Status> PathCheck::GetStatus() {
  co_await tasks_.WaitForCompletion();
  co_return status_;
}

Task<> PathCheck::VerifyDirectory(Directory directory) {
  const Status status = co_await resolver_.VerifyDirectory(tree_, directory);
  if (status_ == Status::kSuccess) status_ = status;
}

}  // namespace godwit::files
