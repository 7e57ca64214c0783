#include "membership/client_lease_marker.h"

#include "membership/timing.h"

namespace godwit::membership {

Task<bool> ClientLeaseMarker::CreateFile() {
  if (!is_published_) {
    if (const auto created = co_await SetFileExistence(true); !created) {
      environment_.logger.warn("cannot confirm a client's lease: {}", created.error().message);
      co_return false;
    }
  }
  removal_time_ = environment_.scheduler.GetTime() + kLeaseDuration + kFencingMargin;
  if (!std::exchange(is_published_, true)) tasks_.Spawn(RemoveFileWhenUnused());
  co_return true;
}

Task<> ClientLeaseMarker::Withdraw() {
  removal_time_ = environment_.scheduler.GetTime();
  if (is_published_) std::ignore = co_await mutex_.RunWithPermit(TryRemoveFile());
}

Task<> ClientLeaseMarker::RemoveFileWhenUnused() {
  do {
    co_await SleepFor(environment_.scheduler, removal_time_ - environment_.scheduler.GetTime());
  } while (!co_await mutex_.RunWithPermit(TryRemoveFile()));
}

Task<bool> ClientLeaseMarker::TryRemoveFile() {
  if (environment_.scheduler.GetTime() < removal_time_) co_return false;
  is_published_ = false;
  std::ignore = co_await SetFileExistence(false);  // A file that remains only delays a failover.
  co_return true;
}

Task<LogResult<>> ClientLeaseMarker::SetFileExistence(bool should_exist) {
  return storage_.Run([this, should_exist](FileSystem& file_system) {
    return Directory::Open(file_system, cluster_directory_, cluster_log::kIncarnationDirectory)
        .and_then([&](const Directory& directory) {
          return SetClientLeaseUse(directory, environment_.self, should_exist);
        });
  });
}

}  // namespace godwit::membership
