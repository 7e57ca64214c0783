#include "simulation/cluster/share_faults.h"

#include <array>

#include <absl/strings/ascii.h>

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

ShareFaults::ShareFaults(Cluster& cluster)
    : cluster_(cluster), simulation_(cluster.GetSimulation()), random_(simulation_.GetRandom()) {
  if (random_.DrawBool(0.6)) return;
  using enum Type;
  types_.resize(random_.DrawBetween(1, 3));
  for (Type& type : types_) {
    type = random_.DrawOneOf({kFailure, kRetransmission, kFailedSync, kFailedWriteback});
  }
  probability_ = random_.DrawOneOf({0.01, 0.05, 0.2});
}

std::optional<FileFault> ShareFaults::DrawFault(const FileCall& call) {
  const std::optional<FileFault> fault = DrawError(call);
  if (fault) RecordFailedCall(call);
  const bool is_removal =
      call.operation == FileOperation::kUnlink || call.operation == FileOperation::kRemoveDirectory;
  if (is_removal && (!fault || fault->is_applied || fault->is_retransmitted))
    removals_.emplace(absl::AsciiStrToLower(std::string(call.path)), simulation_.GetTime());
  return fault;
}

Duration ShareFaults::FindRemovalTime(std::string_view path, Duration start) const {
  const std::string key = absl::AsciiStrToLower(std::string(path));
  const auto removal = removals_.lower_bound({key, start});
  return removal != removals_.end() && removal->first == key ? removal->second : kNever;
}

std::optional<FileFault> ShareFaults::DrawError(const FileCall& call) {
  using enum FileOperation;
  if (types_.empty() || simulation_.GetTime() >= end_time_) return std::nullopt;
  // Lookups outnumber the other calls, and at the same rate would fail nearly every request.
  const bool is_lookup = call.operation == kOpen || call.operation == kGetMetadata;
  if (!random_.DrawBool(is_lookup ? probability_ / 10 : probability_)) return std::nullopt;
  switch (random_.DrawElement(types_)) {
    case Type::kFailure:
      RecordError("fault.share_error", call.caller.id);
      return FileFault{.is_applied = random_.DrawBool(0.5)};
    case Type::kRetransmission:
      if (call.operation != kCreate && call.operation < kCreateDirectory) break;
      // A client that gets an error for it has been told that a completed request failed.
      cluster_.RecordEvent("fault.retransmission", call.caller.id);
      return FileFault{.is_retransmitted = true};
    case Type::kFailedSync:
      if (call.operation != kSync && call.operation != kClose && call.operation != kWrite) break;
      RecordError("fault.failed_sync", call.caller.id);
      return FileFault{.error = std::errc::no_space_on_device, .is_data_lost = true};
    case Type::kFailedWriteback:
      // The coherence probe writes directly, which needs no writeback.
      if (call.operation == kWrite && call.path.find("/.godwit:probe:") == std::string::npos)
        ScheduleWritebackFailure(call);
      break;
  }
  return std::nullopt;
}

void ShareFaults::RecordError(std::string_view counter, NodeId node) {
  cluster_.RecordEvent(counter, node);
  last_error_time_ = simulation_.GetTime();
}

void ShareFaults::RecordFailedCall(const FileCall& call) {
  using enum FileOperation;
  if (std::ranges::count(std::array{kWrite, kTruncate, kSync, kClose}, call.operation) > 0)
    write_error_times_[absl::AsciiStrToLower(std::string(call.path))] = simulation_.GetTime();
}

bool ShareFaults::HasWriteErrorSince(Duration time) const {
  return std::ranges::any_of(write_error_times_,
                             [time](const auto& entry) { return entry.second >= time; });
}

bool ShareFaults::HasWriteErrorSince(Duration time, std::string_view path) const {
  const auto entry = write_error_times_.find(absl::AsciiStrToLower(std::string(path)));
  return entry != write_error_times_.end() && entry->second >= time;
}

void ShareFaults::ScheduleWritebackFailure(const FileCall& write) {
  const Duration delay = random_.DrawDuration({}, 2 * cluster_.GetScenario().max_storage_latency);
  simulation_.Schedule(delay, [this, node = write.caller.id, path = std::string(write.path)] {
    Volume& volume = simulation_.GetVolume();
    if (!volume.FindInode(path)) return;
    RecordError("fault.failed_writeback", node);
    RecordFailedCall({.operation = FileOperation::kWrite, .path = path});
    volume.LoseUnsyncedWrites(path, std::errc::io_error,
                              random_.DrawOneOf({LossReport::kSync, LossReport::kClose}));
  });
}

}  // namespace godwit::simulation
