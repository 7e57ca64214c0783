#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "bench/history/data_set.h"

namespace godwit::bench {

// One line of a client. docs/benchmarks.md defines the format.
struct TraceStep {
  OperationKind kind{};
  OpenMode mode;
  bool is_exclusive = false;
  bool is_replacing = false;
  std::uint32_t handle_index = 0;  // Below TraceClient::handle_count.
  std::uint32_t path_index = 0;    // Into Trace::paths.
  std::uint32_t new_path_index = 0;
  std::uint32_t timeout_ms = 0;
  Range range;
  std::optional<Duration> start_offset;
  std::optional<Duration> delay;
};

struct TraceClient {
  std::uint32_t id = 0;
  std::uint32_t handle_count = 0;
  std::vector<TraceStep> steps;
};

// A path as a line spells it. Spellings that differ only in letter case have the same ID.
struct TracePath {
  std::string text;
  PathId id = 0;
};

struct Trace {
  std::vector<TraceClient> clients;
  std::vector<TracePath> paths;
  std::vector<std::string> stored_paths;  // By PathId.
  std::vector<PathState> initial_states;  // By PathId.
};

// The error names the first invalid line and its defect.
Result<Trace, std::string> ParseTrace(std::istream& input);

}  // namespace godwit::bench
