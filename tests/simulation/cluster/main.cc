#include <algorithm>
#include <optional>
#include <thread>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "simulation/cluster/seed_workers.h"

namespace godwit::simulation {
namespace {

bool ReproduceSeed(std::uint64_t seed, bool is_verbose) {
  const RunResult result = RunSeed(seed, is_verbose);
  for (const std::string& violation : result.violations) fmt::print("{}\n", violation);
  fmt::print("seed={} violation_count={} event_count={} trace_hash={:016x}\n", seed,
             result.violations.size(), result.event_count, result.trace_hash);
  return result.violations.empty();
}

int RunCommand(int argument_count, char** arguments) {
  std::optional<std::uint64_t> seed;
  SeedRange seeds;
  double cpu_timeout = 300;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  bool is_verbose = false;

  CLI::App app("Runs whole clusters under simulated faults and checks every answer.");
  auto* seed_option =
      app.add_option("--seed", seed, "Run only this seed, and print its trace hash");
  app.add_flag("--verbose", is_verbose, "Log every request, fault and counter")->needs(seed_option);
  app.add_option("--seeds", seeds.seed_count, "The number of consecutive seeds")
      ->capture_default_str()
      ->check(CLI::PositiveNumber)
      ->excludes(seed_option);
  app.add_option("--first-seed", seeds.first_seed, "The first of those seeds")
      ->capture_default_str()
      ->excludes(seed_option);
  app.add_option("--jobs", job_count, "The number of worker processes")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));
  app.add_option("--cpu-timeout", cpu_timeout, "The CPU seconds after which a seed has failed")
      ->capture_default_str()
      ->check(CLI::Range(0.001, 1e6))
      ->excludes(seed_option);
  CLI11_PARSE(app, argument_count, arguments);

  if (seed) return ReproduceSeed(*seed, is_verbose) ? EXIT_SUCCESS : EXIT_FAILURE;
  const Report report = RunSeeds(seeds, job_count, std::chrono::duration<double>(cpu_timeout));
  fmt::print("{}", report.FormatText());
  return report.HasPassed() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace godwit::simulation

int main(int argc, char** argv) { return godwit::simulation::RunCommand(argc, argv); }
