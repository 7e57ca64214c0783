#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <optional>
#include <thread>

#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <unistd.h>

#include "simulation/cluster/report.h"

namespace godwit::simulation {
namespace {

thread_local std::uint64_t current_seed = 0;

// A failed GODWIT_CHECK aborts the whole program, so the seed must be printed from here.
void PrintSeedOnCrash() {
  for (const int signal_number : {SIGABRT, SIGSEGV}) {
    std::signal(signal_number, [](int received_signal) {
      std::array<char, 64> line{};
      const char* end = fmt::format_to(line.data(), "seed {}: crashed\n", current_seed);
      std::ignore = write(STDERR_FILENO, line.data(), end - line.data());
      std::signal(received_signal, SIG_DFL);
      std::raise(received_signal);
    });
  }
}

Report RunSeeds(std::uint64_t first_seed, std::uint64_t seed_count, unsigned job_count) {
  Report report;
  std::mutex report_mutex;
  std::atomic<std::uint64_t> next_index = 0;
  const auto run_job = [&] {
    for (std::uint64_t index = next_index++; index < seed_count; index = next_index++) {
      current_seed = first_seed + index;
      const RunResult result = RunSeed(current_seed);
      const std::scoped_lock lock(report_mutex);
      report.AddResult(result);
      if (!result.violations.empty()) {
        fmt::print(stderr, "seed {}: {}\n", current_seed, result.violations.front());
      }
    }
  };
  std::vector<std::thread> threads(job_count);
  for (std::thread& thread : threads) thread = std::thread(run_job);
  for (std::thread& thread : threads) thread.join();
  return report;
}

bool ReproduceSeed(std::uint64_t seed, bool is_verbose) {
  current_seed = seed;
  const RunResult result = RunSeed(seed, is_verbose);
  for (const std::string& violation : result.violations) fmt::print("{}\n", violation);
  fmt::print("seed={} violation_count={} event_count={} trace_hash={:016x}\n", seed,
             result.violations.size(), result.event_count, result.trace_hash);
  return result.violations.empty();
}

int RunCommand(int argument_count, char** arguments) {
  std::optional<std::uint64_t> seed;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  bool is_verbose = false;

  CLI::App app("Runs whole clusters under simulated faults and checks every answer.");
  auto* seed_option =
      app.add_option("--seed", seed, "Run only this seed, and print its trace hash");
  app.add_flag("--verbose", is_verbose, "Log every request, fault and counter")->needs(seed_option);
  app.add_option("--seeds", seed_count, "The number of consecutive seeds")
      ->capture_default_str()
      ->check(CLI::PositiveNumber)
      ->excludes(seed_option);
  app.add_option("--first-seed", first_seed, "The first of those seeds")
      ->capture_default_str()
      ->excludes(seed_option);
  app.add_option("--jobs", job_count, "The number of threads")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));
  CLI11_PARSE(app, argument_count, arguments);

  PrintSeedOnCrash();
  if (seed) return ReproduceSeed(*seed, is_verbose) ? EXIT_SUCCESS : EXIT_FAILURE;
  const Report report = RunSeeds(first_seed, seed_count, job_count);
  fmt::print("{}", report.FormatText());
  return report.HasPassed() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace godwit::simulation

int main(int argc, char** argv) { return godwit::simulation::RunCommand(argc, argv); }
