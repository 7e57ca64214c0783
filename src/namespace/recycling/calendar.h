#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "effects/environment.h"
#include "effects/storage.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// The calendar time according to most clocks: those of the members and of the storage. One wrong
// clock must not shorten the retention of a deleted file.
class Calendar {
 public:
  // The medians of the clocks, which differ if their number is even.
  struct Estimate {
    WallTime earliest_time;
    WallTime latest_time;
    std::size_t clock_count = 0;
  };

  Calendar(Environment environment, Storage& storage, MemberPoll& poll,
           const std::string& cluster_directory)
      : environment_(environment),
        storage_(storage),
        poll_(poll),
        cluster_directory_(cluster_directory) {}

  // From now on, the other members learn this host's clock.
  void StartPublishing();
  bool IsPublishing() const { return publication_timer_.IsPending(); }

  void HandleView();
  void HandleReading(NodeId sender, WallTime reading);

  // It waits for no other node.
  Task<Estimate> EstimateTime();

 private:
  // Returns by how much a clock that reads `reading` now is ahead of the monotonic one.
  Duration GetOffset(WallTime reading) const;

  Environment environment_;
  Storage& storage_;
  MemberPoll& poll_;
  const std::string& cluster_directory_;
  std::map<NodeId, Duration> peer_offsets_;
  std::optional<Duration> storage_offset_;
  Time next_storage_read_time_ = Time::min();
  Duration published_offset_{};
  std::vector<Member> informed_members_;  // They have `published_offset_`. Sorted.
  Timer publication_timer_{environment_.scheduler};
};

}  // namespace godwit::files
