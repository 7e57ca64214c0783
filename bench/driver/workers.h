#pragma once

#include <atomic>
#include <cstddef>
#include <optional>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "bench/history/operation.h"
#include "bench/history/shared_array.h"

namespace godwit::bench {

// Exit codes of the program.
inline constexpr int kFailureExitCode = 1;  // After a violation, an error or a lost session.
inline constexpr int kErrorExitCode = 2;

// Writes a line to standard error.
void PrintDiagnostic(std::string_view message);

// Prints `message` and ends the calling process. In a worker this ends the whole program.
[[noreturn]] void ExitWithError(std::string_view message);

// Calls `function` with each index below `worker_count`, in forked processes, and waits for them.
// Workers are processes because the descriptor limit applies per process. If one fails, the
// program exits. They are killed when their parent dies.
void RunWorkers(std::size_t worker_count, absl::FunctionRef<void(std::size_t)> function);

// A single-use barrier for the workers that inherit it. They poll it, so that their event loops
// keep running meanwhile.
class Barrier {
 public:
  explicit Barrier(std::size_t worker_count) : worker_count_(worker_count) {}

  void Arrive();

  std::size_t GetArrivalCount() const { return state_[0].arrival_count; }

  // Once all workers have arrived, returns a common time by which each has noticed.
  std::optional<Timestamp> GetReleaseTime() const;

  static constexpr Duration kPollInterval = 10ms;

 private:
  struct State {
    std::atomic<std::size_t> arrival_count;
    std::atomic<Timestamp> release_time;
  };

  std::size_t worker_count_;
  SharedArray<State> state_{1};
};

}  // namespace godwit::bench
