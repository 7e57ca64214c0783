#include "bench/driver/run_workload.h"

#include <ctime>
#include <thread>
#include <vector>

#include "bench/driver/tasks.h"
#include "bench/driver/workers.h"

namespace godwit::bench {
namespace {

// Per worker. Keeps the set-up from overloading the cluster until its clients time out.
constexpr std::size_t kMaxConcurrentLogons = 32;
constexpr std::size_t kMaxConcurrentSetUpTasks = 1024;

Timestamp WaitForRelease(platform::EventLoop& loop, const Barrier& barrier) {
  RunTasks(loop, 1, [&](std::size_t) -> Task<> {
    while (!barrier.GetReleaseTime()) co_await SleepFor(loop, Barrier::kPollInterval);
  });
  return *barrier.GetReleaseTime();
}

using ClientIndexes = std::vector<std::uint32_t>;

// Returns the clients of each worker.
std::vector<ClientIndexes> AssignClients(const Workload& workload, std::size_t worker_count) {
  std::vector<ClientIndexes> workers(2 * worker_count);
  std::size_t reconnecting_count = 0;
  for (std::uint32_t index = 0; index < workload.GetClientCount(); ++index) {
    if (workload.WillReconnect(index)) {
      workers[worker_count + reconnecting_count++ % worker_count].push_back(index);
    } else {
      // Each round of worker_count clients starts at the next worker, so that a worker's clients
      // are spread over the nodes even if the two counts have a common factor.
      workers[(index + index / worker_count) % worker_count].push_back(index);
    }
  }
  std::erase(workers, ClientIndexes());
  return workers;
}

std::vector<std::optional<Client>> ConnectClients(const Workload& workload, const Target& target,
                                                  const ClientContext& context,
                                                  const ClientIndexes& indexes) {
  std::vector<std::optional<Client>> clients(indexes.size());
  const auto connect = [&](std::size_t position) -> Task<> {
    const std::uint32_t index = indexes[position];
    clients[position].emplace(
        context, index,
        co_await ConnectClient(context.loop, target, workload.GetClientId(index),
                               {workload.HasOwnUser(), workload.IsLogonMeasured(index),
                                workload.AllowsDurability(index)}));
  };
  RunTasks(context.loop, clients.size(), connect, kMaxConcurrentLogons);
  return clients;
}

// Returns when `worker_count` workers have arrived at `barrier`, and so have those of all `hosts`.
void WaitForWorkers(const Barrier& barrier, std::size_t worker_count, const HostGroup& hosts) {
  while (barrier.GetArrivalCount() < worker_count) {
    std::this_thread::sleep_for(Barrier::kPollInterval);
  }
  hosts.Synchronize();
}

void AddResult(const RunResult& result, RunResult& total) {
  total.timeout_count += result.timeout_count;
  total.reclaimed_handle_count += result.reclaimed_handle_count;
  total.unreclaimed_handle_count += result.unreclaimed_handle_count;
  total.lost_session_count += result.lost_session_count;
  total.unexpected_loss_count += result.unexpected_loss_count;
  total.max_worker_cpu_percent =
      std::max(total.max_worker_cpu_percent, result.max_worker_cpu_percent);
}

// Adds the other hosts' results and histories to those of the coordinator.
void MergeHosts(const HostGroup& hosts, std::span<const ClockOffset> first_offsets,
                std::span<const ClockOffset> last_offsets, History& history, RunResult& total) {
  total.local_history = history.GetOperations();
  const auto results = hosts.Gather<RunResult>({&total, 1});
  auto histories = hosts.Gather(total.local_history);
  for (std::size_t index = 0; index < results.size(); ++index) {
    AddResult(results[index].front(), total);
    total.max_clock_error = std::max(
        {total.max_clock_error, first_offsets[index].max_error, last_offsets[index].max_error});
    ConvertTimes(histories[index], first_offsets[index], last_offsets[index]);
    history.Merge(std::exchange(histories[index], {}));
  }
}

}  // namespace

std::vector<RunResult> RunWorkloads(std::span<const WorkloadRun> runs, const Target& target,
                                    const HostGroup& hosts) {
  struct Worker {
    std::size_t run_index = 0;
    ClientIndexes clients;
  };
  std::vector<Worker> workers;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    auto clients = AssignClients(runs[index].workload, runs[index].worker_count * hosts.GetCount());
    for (std::size_t part = hosts.GetIndex(); part < clients.size(); part += hosts.GetCount()) {
      workers.push_back({index, std::move(clients[part])});
    }
  }
  // A further process, which has no clients to serve meanwhile, waits for the other hosts.
  const std::size_t process_count = workers.size() + 1;
  Barrier start_barrier(process_count);
  Barrier end_barrier(process_count);
  const SharedArray<RunResult> worker_results(process_count);
  const std::vector<ClockOffset> first_offsets = hosts.MeasureClockOffsets();
  RunWorkers(process_count, [&](std::size_t worker_index) {
    if (worker_index == workers.size()) {
      WaitForWorkers(start_barrier, workers.size(), hosts);
      start_barrier.Arrive();
      runs.front().workload.HandlePrepared();
      WaitForWorkers(end_barrier, workers.size(), hosts);
      PrintDiagnostic("finished");
      end_barrier.Arrive();
      return;
    }
    const WorkloadRun& run = runs[workers[worker_index].run_index];
    Workload& workload = run.workload;
    platform::EventLoop loop;
    const ClientContext context{loop, workload, run.history, workload.GetClientCount()};
    auto clients = ConnectClients(workload, target, context, workers[worker_index].clients);
    const std::size_t task_count = clients.size() * workload.GetQueueDepth();
    const auto get_client = [&](std::size_t index) -> Client& {
      return *clients[index % clients.size()];
    };

    const auto prepare = [&](std::size_t index) { return workload.Prepare(get_client(index)); };
    RunTasks(loop, task_count, prepare, kMaxConcurrentSetUpTasks);
    start_barrier.Arrive();
    const Timestamp start_time = WaitForRelease(loop, start_barrier);
    Timer start_timer(loop);
    Timer end_timer(loop);
    if (worker_index == 0) {
      const Interval interval = workload.GetMeasuredInterval(start_time);
      start_timer.Start(interval.start - Clock::now(), [] { PrintDiagnostic("measuring"); });
      if (interval.end != Timestamp::max()) {
        end_timer.Start(interval.end - Clock::now(), [] { PrintDiagnostic("measured"); });
      }
    }

    const std::clock_t start_cpu_time = std::clock();
    RunTasks(loop, task_count, [&](std::size_t index) -> Task<> {
      co_await get_client(index).SleepUntil(start_time);
      co_await workload.Run(get_client(index), start_time);
    });
    const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    RunResult& result = worker_results[worker_index];
    result.max_worker_cpu_percent = 100 * cpu_seconds * 1s / (Clock::now() - start_time);
    for (const auto& client : clients) {
      result.lost_session_count += client->GetLostSessionCount();
      result.timeout_count += client->GetTimeoutCount();
      result.reclaimed_handle_count += client->GetReclaimCounts().granted_count;
      result.unreclaimed_handle_count += client->GetReclaimCounts().refused_count;
      if (workload.WillReconnect(client->GetIndex())) continue;
      result.unexpected_loss_count += client->GetLostSessionCount();
    }
    end_barrier.Arrive();
    WaitForRelease(loop, end_barrier);

    const auto clean_up = [&](std::size_t index) -> Task<> {
      co_await workload.CleanUp(get_client(index));
      co_await get_client(index).LogOff();
    };
    RunTasks(loop, clients.size(), clean_up, kMaxConcurrentSetUpTasks);
  });

  std::vector<RunResult> totals;
  totals.reserve(runs.size());
  for (const WorkloadRun& run : runs) {
    totals.push_back({run.workload.GetMeasuredInterval(*start_barrier.GetReleaseTime())});
  }
  for (std::size_t index = 0; index < workers.size(); ++index) {
    AddResult(worker_results[index], totals[workers[index].run_index]);
  }
  const std::vector<ClockOffset> last_offsets = hosts.MeasureClockOffsets();
  for (std::size_t index = 0; index < runs.size(); ++index) {
    MergeHosts(hosts, first_offsets, last_offsets, runs[index].history, totals[index]);
  }
  return totals;
}

}  // namespace godwit::bench
