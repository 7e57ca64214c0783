#pragma once

#include <cstddef>

#include <absl/container/btree_map.h>

#include "effects/wait_queue.h"
#include "records/record_key.h"

namespace godwit::files {

// Counts, by file, this node's handles whose client has disconnected and whose close is incomplete.
class AbandonedHandles {
 public:
  explicit AbandonedHandles(Scheduler& scheduler) : last_close_(scheduler) {}

  void AddHandle(const records::RecordKey& key) { ++counts_[key]; }

  void RemoveHandle(const records::RecordKey& key) {
    const auto entry = counts_.find(key);
    if (--entry->second > 0) return;
    counts_.erase(entry);
    last_close_.NotifyAll();
  }

  bool HasHandle(const records::RecordKey& key) const { return counts_.contains(key); }

  // Resumes when any file's count has reached zero.
  WaitQueue::Awaiter WaitForClose() { return last_close_.Wait(); }

 private:
  absl::btree_map<records::RecordKey, std::size_t> counts_;
  WaitQueue last_close_;
};

}  // namespace godwit::files
