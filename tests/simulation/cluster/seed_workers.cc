#include "simulation/cluster/seed_workers.h"

#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/check.h"

namespace godwit::simulation {
namespace {

using SharedIndex = std::atomic<std::uint64_t>;

std::string EncodeResult(const RunResult& result) {
  std::string line = fmt::format("{:d} {} {}", !result.violations.empty(), result.event_count,
                                 result.virtual_time.count());
  for (const auto& [name, count] : result.counts) line += fmt::format(" {} {}\t", count, name);
  return line + '\n';
}

void AddEncodedResult(const std::string& line, Report& report) {
  std::istringstream fields(line);
  bool has_failed = false;
  std::uint64_t event_count = 0;
  Duration::rep virtual_time = 0;
  fields >> has_failed >> event_count >> virtual_time;
  report.AddSeed(has_failed, event_count, Duration(virtual_time));
  std::uint64_t count = 0;
  for (std::string name; std::getline(fields >> count >> std::ws, name, '\t');)
    report.AddCounter(name, count);
}

class WorkerPool {
 public:
  WorkerPool(SeedRange seeds, unsigned job_count, std::chrono::duration<double> cpu_timeout)
      : seeds_(seeds),
        job_count_(job_count),
        timeout_{.it_value = absl::ToTimeval(absl::Seconds(cpu_timeout.count()))},
        indexes_(static_cast<SharedIndex*>(mmap(nullptr, (job_count + 1) * sizeof(SharedIndex),
                                                PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS,
                                                -1, 0))),
        result_file_(memfd_create("results", 0)) {
    GODWIT_CHECK(indexes_ != MAP_FAILED && fcntl(result_file_, F_SETFL, O_APPEND) == 0,
                 "cannot create the workers' shared memory: errno={}", errno);
  }

  Report Run() {
    Report report;
    for (unsigned job = 0; job < job_count_; ++job) StartWorker(job);
    while (!jobs_.empty()) {
      int status = 0;
      const unsigned job = jobs_.extract(wait(&status)).mapped();
      if (status == 0) continue;
      fmt::print(stderr, "seed {}: {}: wait_status={}\n", seeds_.first_seed + indexes_[job],
                 WTERMSIG(status) == SIGPROF ? "timed out" : "crashed", status);
      report.AddSeed(/*has_failed=*/true, 0, {});
      StartWorker(job);
    }
    std::ifstream results(fmt::format("/proc/self/fd/{}", result_file_));
    for (std::string line; std::getline(results, line);) AddEncodedResult(line, report);
    return report;
  }

 private:
  // Returns false if no seed remains.
  bool AssignSeed(unsigned job) {
    const std::uint64_t index = indexes_[job_count_]++;
    if (index < seeds_.seed_count) indexes_[job] = index;
    return index < seeds_.seed_count;
  }

  void StartWorker(unsigned job) {
    if (!AssignSeed(job)) return;
    const pid_t process = fork();
    GODWIT_CHECK(process >= 0, "cannot start a worker: errno={}", errno);
    if (process == 0) RunWorker(job);
    jobs_[process] = job;
  }

  [[noreturn]] void RunWorker(unsigned job) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    do {
      const std::uint64_t seed = seeds_.first_seed + indexes_[job];
      setitimer(ITIMER_PROF, &timeout_, nullptr);
      const RunResult result = RunSeed(seed);
      if (!result.violations.empty())
        fmt::print(stderr, "seed {}: {}\n", seed, result.violations.front());
      const std::string line = EncodeResult(result);
      GODWIT_CHECK(write(result_file_, line.data(), line.size()) == std::ssize(line),
                   "cannot store the result: errno={}", errno);
    } while (AssignSeed(job));
    std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe): a worker has one thread.
  }

  SeedRange seeds_;
  unsigned job_count_;
  itimerval timeout_;
  SharedIndex* indexes_;  // Of each job's current seed, followed by that of the next seed.
  int result_file_;       // Has one line per seed.
  std::map<pid_t, unsigned> jobs_;
};

}  // namespace

Report RunSeeds(SeedRange seeds, unsigned job_count, std::chrono::duration<double> cpu_timeout) {
  return WorkerPool(seeds, job_count, cpu_timeout).Run();
}

}  // namespace godwit::simulation
