#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "records/lock_service.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// No move has overlapped the time between two of these if they have the same `generation`, and the
// later `started_count` equals the earlier `completed_count`.
struct MoveCounts {
  Generation generation{};
  std::uint64_t started_count = 0;
  std::uint64_t completed_count = 0;
};

// Counts the renames that can hide a file from a walk over a tree, so that the walker can tell
// whether it has seen every file. Counting takes no message. Directories share counters by the
// hash of their paths, so a count can be too high.
class MoveCounter {
 public:
  explicit MoveCounter(MemberPoll& poll) : poll_(poll) {}

  // Counts a move to the absolute `path`, which completes when the result is destroyed.
  records::ScopedLock StartMove(std::string_view path);

  // Returns the counts of all nodes for the moves to the tree below the absolute `directory_path`.
  // It waits for a silent node until that is dead.
  Task<MoveCounts> QueryCounts(std::string directory_path);

  void HandleRequest(NodeId sender, const proto::FilesMessage& message);

 private:
  static constexpr std::size_t kCounterCount = 4096;

  struct Counter {
    std::uint64_t started_count = 0;
    std::uint64_t completed_count = 0;
  };

  MemberPoll& poll_;
  std::array<Counter, kCounterCount> counters_;
};

}  // namespace godwit::files
