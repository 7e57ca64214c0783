#include "simulation/cluster/report.h"

#include <fmt/format.h>

namespace godwit::simulation {
namespace {

constexpr std::string_view kRequiredCounters[] = {
    "recovery.abandoned",
};

}  // namespace

void Report::AddResult(const RunResult& result) {
  ++seed_count_;
  failed_seed_count_ += !result.violations.empty();
  event_count_ += result.event_count;
  virtual_hours_ += result.virtual_time;
  for (const auto& [name, count] : result.counts) {
    CounterTotal& total = counters_[name];
    total.count += count;
    ++total.seed_count;
  }
}

std::string Report::FormatText() const {
  std::string text = fmt::format("{:<44}{:>14}{:>10}\n", "counter", "total", "seeds");
  for (const auto& [name, total] : counters_) {
    text += fmt::format("{:<44}{:>14}{:>10}\n", name, total.count, total.seed_count);
  }
  for (const std::string_view name : FindMissingCounters()) {
    text += fmt::format("required counter {} is zero\n", name);
  }
  return text +
         fmt::format("seed_count={} failed_seed_count={} event_count={} virtual_hours={:.1f}\n",
                     seed_count_, failed_seed_count_, event_count_, virtual_hours_.count());
}

std::vector<std::string_view> Report::FindMissingCounters() const {
  std::vector<std::string_view> names;
  for (const std::string_view name : kRequiredCounters) {
    if (seed_count_ >= kCoverageSeedCount && !counters_.contains(name)) names.push_back(name);
  }
  return names;
}

}  // namespace godwit::simulation
