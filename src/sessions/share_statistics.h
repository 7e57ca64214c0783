#pragma once

#include <cstdint>
#include <map>
#include <string>

#include <boost/intrusive/list.hpp>

#include "effects/latency_histogram.h"
#include "effects/scheduler.h"
#include "records/leases/lease_types.h"

namespace godwit::sessions {

// What this node's sessions have done in one share, over all protocols.
class ShareStatistics {
 public:
  // Spans one file operation.
  class Operation : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Operation(ShareStatistics& statistics, Scheduler& scheduler,
              const records::BreakWait* break_wait = nullptr)
        : statistics_(statistics),
          scheduler_(scheduler),
          break_wait_(break_wait),
          start_time_(scheduler.GetTime()) {
      statistics.operations_.push_back(*this);
    }
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;

    ShareStatistics& GetShare() const { return statistics_; }

    // An operation that is destroyed without this, as at a shutdown, is not counted.
    void Complete() {
      statistics_.latencies.AddSample(scheduler_.GetTime() - start_time_);
      unlink();
    }

   private:
    friend ShareStatistics;

    ShareStatistics& statistics_;
    Scheduler& scheduler_;
    const records::BreakWait* break_wait_;
    Time start_time_;
  };

  // An operation that takes this long waits for something that has failed.
  static constexpr Duration kBlockedTime = 10s;

  // Omits the opens that wait for a client to give up its lease.
  std::size_t CountBlockedOperations(Time now) const {
    std::size_t count = 0;
    for (const Operation& operation : operations_) {
      if (now - operation.start_time_ < kBlockedTime) break;
      if (operation.break_wait_ == nullptr || !operation.break_wait_->IsPending()) ++count;
    }
    return count;
  }

  LatencyHistogram latencies;
  std::uint64_t read_byte_count = 0;
  std::uint64_t written_byte_count = 0;

 private:
  // In progress, oldest first.
  boost::intrusive::list<Operation, boost::intrusive::constant_time_size<false>> operations_;
};

// By the share's folded name. Entries are never erased, so pointers to them stay valid.
using ShareStatisticsMap = std::map<std::string, ShareStatistics>;

}  // namespace godwit::sessions
