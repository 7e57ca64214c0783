#include <algorithm>
#include <tuple>

#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

struct ReplayHandle {
  Handle handle;
  std::vector<Range> refused_ranges;
  std::vector<Range> locked_ranges;
};

// Returns false if `ranges` does not contain `range`.
bool EraseRange(std::vector<Range>& ranges, Range range) {
  const auto match = std::ranges::find(ranges, range);
  if (match == ranges.end()) return false;
  *match = ranges.back();
  ranges.pop_back();
  return true;
}

class Replay : public Workload {
 public:
  explicit Replay(Trace trace) : trace_(std::move(trace)) {}

  PathId GetPathCount() const override { return static_cast<PathId>(trace_.stored_paths.size()); }
  std::string GetPath(PathId id) const override { return trace_.stored_paths[id]; }
  PathState GetInitialState(PathId id) const override { return trace_.initial_states[id]; }
  bool HasFixedLetterCase() const override { return false; }

  std::uint32_t GetClientCount() const override {
    return static_cast<std::uint32_t>(trace_.clients.size());
  }
  std::uint32_t GetClientId(std::uint32_t client_index) const override {
    return trace_.clients[client_index].id;
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const TraceClient& trace_client = trace_.clients[client.GetIndex()];
    // Steps without a handle have index 0.
    std::vector<ReplayHandle> handles(std::max(trace_client.handle_count, 1U));
    for (const TraceStep& step : trace_client.steps) {
      if (step.start_offset || step.delay) {
        const Timestamp time = start_time + step.start_offset.value_or(0s);
        co_await client.ScheduleRequest(step.delay ? std::max(time, Clock::now() + *step.delay)
                                                   : time);
      }
      co_await RunStep(client, step, handles[step.handle_index]);
      client.ClearSchedule();  // The step may have been skipped.
    }
  }

 private:
  Path GetStepPath(std::uint32_t index) const {
    return {trace_.paths[index].id, trace_.paths[index].text};
  }

  Task<> RunStep(Client& client, const TraceStep& step, ReplayHandle& state) {
    const Path path = GetStepPath(step.path_index);
    switch (step.kind) {
      case OperationKind::kOpen:
        state = {co_await client.Open(path, step.mode)};
        break;
      case OperationKind::kClose:
        co_await client.Close(std::exchange(state, {}).handle);
        break;
      case OperationKind::kLock: {
        const bool is_granted =
            co_await client.Lock(state.handle, step.range, step.is_exclusive, step.timeout_ms);
        (is_granted ? state.locked_ranges : state.refused_ranges).push_back(step.range);
        break;
      }
      case OperationKind::kUnlock:
        if (EraseRange(state.locked_ranges, step.range) ||
            !EraseRange(state.refused_ranges, step.range)) {
          co_await client.Unlock(state.handle, step.range);
        }
        break;
      case OperationKind::kRead:
        co_await client.Read(state.handle, step.range);
        break;
      case OperationKind::kWrite:
        co_await client.Write(state.handle, step.range);
        break;
      case OperationKind::kStat:
        co_await client.Stat(path);
        break;
      case OperationKind::kList:
        co_await client.List(path);
        break;
      case OperationKind::kDelete:
        co_await client.Delete(path);
        break;
      default:
        std::ignore =
            co_await client.Rename(path, GetStepPath(step.new_path_index), step.is_replacing);
        break;
    }
  }

  Trace trace_;
};

}  // namespace

std::unique_ptr<Workload> MakeReplay(Trace trace) {
  return std::make_unique<Replay>(std::move(trace));
}

}  // namespace godwit::bench
