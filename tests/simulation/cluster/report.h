#pragma once

#include "simulation/cluster/run.h"

namespace godwit::simulation {

// The totals of many runs.
class Report {
 public:
  // From this many runs on, each required counter must be nonzero: a rare path that never ran was
  // not tested.
  static constexpr std::uint64_t kCoverageSeedCount = 2000;

  void AddSeed(bool has_failed, std::uint64_t event_count, Duration virtual_time);
  // For one seed.
  void AddCounter(const std::string& name, std::uint64_t count);
  bool HasPassed() const { return failed_seed_count_ == 0 && FindMissingCounters().empty(); }
  std::string FormatText() const;

 private:
  struct CounterTotal {
    std::uint64_t count = 0;
    std::uint64_t seed_count = 0;
  };

  std::vector<std::string_view> FindMissingCounters() const;

  std::map<std::string, CounterTotal, std::less<>> counters_;
  std::uint64_t seed_count_ = 0;
  std::uint64_t failed_seed_count_ = 0;
  std::uint64_t event_count_ = 0;
  std::chrono::duration<double, std::ratio<3600>> virtual_hours_{};
};

}  // namespace godwit::simulation
