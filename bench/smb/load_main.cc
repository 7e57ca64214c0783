// godwit-smb-load: a closed-loop load generator for any SMB server; see docs/smb-comparison.md.

#include <barrier>
#include <deque>
#include <random>
#include <thread>

#include <CLI/CLI.hpp>

#include "bench/history/report.h"
#include "bench/smb/load_client.h"
#include "platform/runtime/allocator.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

constexpr double kZipfExponent = 0.99;
constexpr std::size_t kFilesPerDirectory = 1000;
constexpr Duration kWarmUpDuration = 2s;
// Of the workloads `write` and `read`.
constexpr std::size_t kBlockSize = std::size_t{1} << 20;
constexpr std::size_t kBlockCountPerFile = 64;
constexpr std::size_t kQueueDepth = 4;

// Differs between neighboring blocks, and between neighboring clients.
std::string_view GetBlockContent(std::size_t client_index, std::size_t block_index) {
  constexpr std::size_t kShiftCount = 251;
  static const std::string bytes = platform::GenerateRandomBytes(kBlockSize + kShiftCount);
  return std::string_view(bytes).substr((client_index + block_index) % kShiftCount, kBlockSize);
}

struct LoadOptions {
  std::string workload;
  std::vector<platform::Endpoint> servers;
  std::string share = "data";
  SmbCredentials credentials;
  std::size_t client_count = 1;
  std::size_t channel_count = 1;  // This many consecutive clients are the channels of one session.
  std::size_t thread_count = 8;
  std::size_t file_count = 100'000;
  int duration_seconds = 10;
};

// The clients of one thread.
class Worker {
 public:
  Worker(const LoadOptions& options, std::size_t index)
      : options_(options),
        index_(index),
        zipf_distribution_(options.file_count, 0.5, static_cast<double>(options.file_count) + 0.5,
                           [](double rank) { return std::pow(rank, -kZipfExponent); }) {}

  // `all_clients` is shared by the workers.
  void RunWorkload(std::barrier<>& barrier, std::span<const LoadClient*> all_clients) {
    for (std::size_t index = index_; index < options_.client_count;
         index += options_.thread_count) {
      const std::size_t session_index = index / options_.channel_count;
      all_clients[index] =
          &clients_.emplace_back(loop_, options_.servers[session_index % options_.servers.size()]);
    }
    for (const bool is_binding : {false, true}) {
      RunTasks(1, [&](std::size_t) -> Task<> {
        for (std::size_t index = 0; index < clients_.size(); ++index) {
          const std::uint16_t channel_index = GetChannelIndex(index);
          if (channel_index == 0 && !is_binding) {
            co_await clients_[index].ConnectShare(options_.credentials, options_.share);
          } else if (channel_index > 0 && is_binding) {
            co_await clients_[index].BindSession(
                options_.credentials, *all_clients[GetClientIndex(index) - channel_index],
                channel_index);
          }
        }
      });
      barrier.arrive_and_wait();
    }
    RunTasks(1, [this](std::size_t) -> Task<> {
      for (std::size_t index = 0; index < clients_.size(); ++index) co_await PrepareClient(index);
    });
    barrier.arrive_and_wait();
    start_time_ = loop_.GetTime() + kWarmUpDuration;
    end_time_ = start_time_ + std::chrono::seconds(options_.duration_seconds);
    for (LoadClient& client : clients_) {
      client.SetObserver(std::bind_front(&Worker::RecordResponse, this));
    }
    if (IsTransferWorkload()) {
      RunTasks(clients_.size() * kQueueDepth, std::bind_front(&Worker::RunTransfers, this));
    } else {
      RunTasks(clients_.size(), std::bind_front(&Worker::RunClient, this));
    }
    // Closing earlier would delay the last requests of other threads.
    barrier.arrive_and_wait();
    RunTasks(1, [this](std::size_t) -> Task<> {
      for (std::size_t index = 0; index < file_ids_.size(); ++index) co_await FinishClient(index);
    });
  }

  std::size_t GetResponseCount() const { return response_count_; }
  // Includes the requests that were answered after the end, so that starvation is visible.
  const std::vector<Duration>& GetLatencies() const { return latencies_; }

 private:
  void RunTasks(std::size_t count, Function<Task<>(std::size_t index)> create_task) {
    std::size_t running_count = count;
    const auto run_task = [&](std::size_t index) -> Task<> {
      co_await create_task(index);
      if (--running_count == 0) loop_.Stop();
    };
    TaskScope tasks;
    for (std::size_t index = 0; index < count; ++index) tasks.Spawn(run_task(index));
    loop_.Run();
  }

  bool IsTransferWorkload() const {
    return options_.workload == "write" || options_.workload == "read";
  }
  std::size_t GetClientIndex(std::size_t local_index) const {
    return index_ + local_index * options_.thread_count;
  }

  std::uint16_t GetChannelIndex(std::size_t local_index) const {
    return static_cast<std::uint16_t>(GetClientIndex(local_index) % options_.channel_count);
  }

  void RecordResponse(Time send_time, Time receive_time) {
    if (receive_time < start_time_ || send_time >= end_time_) return;
    latencies_.push_back(receive_time - send_time);
    if (receive_time < end_time_) ++response_count_;
  }

  Task<> PrepareClient(std::size_t local_index) {
    LoadClient& client = clients_[local_index];
    if (options_.workload == "hot-lock") file_ids_.push_back(co_await client.OpenFile("hot"));
    if (!IsTransferWorkload()) co_return;
    // The channels of a session transfer different parts of one file.
    file_ids_.push_back(
        co_await client.OpenFile(GetPath(GetClientIndex(local_index) / options_.channel_count)));
    for (std::size_t block = 0; block < kBlockCountPerFile; ++block) {
      co_await TransferBlock(local_index, block, &LoadClient::WriteBlock);
    }
  }

  Task<> FinishClient(std::size_t local_index) {
    for (std::size_t block = 0; options_.workload == "write" && block < kBlockCountPerFile;
         ++block) {
      co_await TransferBlock(local_index, block, &LoadClient::ReadBlock);
    }
    co_await clients_[local_index].CloseFile(file_ids_[local_index]);
  }

  Task<> TransferBlock(std::size_t local_index, std::size_t block_index,
                       decltype(&LoadClient::ReadBlock) transfer) {
    return (clients_[local_index].*transfer)(
        file_ids_[local_index],
        (GetChannelIndex(local_index) * kBlockCountPerFile + block_index) * kBlockSize,
        GetBlockContent(GetClientIndex(local_index), block_index));
  }

  // Each client has kQueueDepth of these tasks.
  Task<> RunTransfers(std::size_t task_index) {
    const auto transfer =
        options_.workload == "write" ? &LoadClient::WriteBlock : &LoadClient::ReadBlock;
    for (std::size_t block = task_index % kQueueDepth; loop_.GetTime() < end_time_;
         block += kQueueDepth) {
      co_await TransferBlock(task_index / kQueueDepth, block % kBlockCountPerFile, transfer);
    }
  }

  Task<> RunClient(std::size_t local_index) {
    LoadClient& client = clients_[local_index];
    const std::size_t client_index = GetClientIndex(local_index);
    const bool opens_files = file_ids_.empty();
    const bool locks_ranges = options_.workload != "hot-open";
    while (loop_.GetTime() < end_time_) {
      const smb::FileId file_id =
          opens_files ? co_await client.OpenFile(ChoosePath(client_index)) : file_ids_[local_index];
      if (locks_ranges) {
        co_await client.LockByte(file_id, client_index);
        co_await client.UnlockByte(file_id, client_index);
      }
      if (opens_files) co_await client.CloseFile(file_id);
    }
  }

  std::string ChoosePath(std::size_t client_index) {
    if (options_.workload == "hot-open") return "hot";
    const std::size_t private_file_count = options_.file_count / options_.client_count;
    const std::size_t number =
        options_.workload == "zipf"
            ? zipf_distribution_(random_)
            : random_() % private_file_count * options_.client_count + client_index;
    return GetPath(number);
  }

  static std::string GetPath(std::size_t number) {
    return fmt::format("d{}\\f{}", number / kFilesPerDirectory, number);
  }

  const LoadOptions& options_;
  std::size_t index_;
  std::mt19937_64 random_{std::random_device()()};
  std::discrete_distribution<std::size_t> zipf_distribution_;
  platform::EventLoop loop_;
  std::deque<LoadClient> clients_;
  std::vector<smb::FileId> file_ids_;  // By client, if the files stay open.
  Time start_time_;
  Time end_time_;
  std::size_t response_count_ = 0;
  std::vector<Duration> latencies_;
};

boost::json::object MeasureLoad(const LoadOptions& options) {
  std::deque<Worker> workers;
  std::barrier barrier(static_cast<std::ptrdiff_t>(options.thread_count));
  std::vector<const LoadClient*> clients(options.client_count);
  std::vector<std::jthread> threads(options.thread_count);
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    threads[index] = std::jthread(&Worker::RunWorkload, &workers.emplace_back(options, index),
                                  std::ref(barrier), std::span(clients));
  }
  threads.clear();

  std::size_t response_count = 0;
  std::vector<Duration> latencies;
  for (const Worker& worker : workers) {
    response_count += worker.GetResponseCount();
    std::ranges::copy(worker.GetLatencies(), std::back_inserter(latencies));
  }
  return {{"requests_per_second", static_cast<double>(response_count) / options.duration_seconds},
          {"latency_ms", SummarizeDurations(std::move(latencies))}};
}

int RunProgram(int argument_count, char** arguments) {
  LoadOptions options;
  CLI::App program("Measures an SMB server's request rate");
  program.option_defaults()->always_capture_default();
  program.add_option("WORKLOAD", options.workload)
      ->required()
      ->check(CLI::IsMember({"hot-lock", "hot-open", "zipf", "private", "write", "read"}));
  const auto parse_servers = [&](const std::vector<std::string>& addresses) {
    for (const std::string& address : addresses) {
      const auto endpoint = platform::Endpoint::Parse(address);
      if (!endpoint) throw CLI::ValidationError(address, "expected IP_ADDRESS:PORT");
      options.servers.push_back(*endpoint);
    }
  };
  program.add_option_function<std::vector<std::string>>("SERVER", parse_servers, "IP_ADDRESS:PORT")
      ->required();
  program.add_option("--share", options.share, "Has the files `hot` and d<N / 1000>/f<N>");
  program.add_option("--user", options.credentials.user, "Encrypts; by default a guest");
  program.add_option("--password", options.credentials.password);
  program.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  program.add_option("--channels", options.channel_count, "So many clients share a session")
      ->check(CLI::Range(1, 32));
  program.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  program.add_option("--files", options.file_count, "The limit of N")->check(CLI::PositiveNumber);
  program.add_option("--duration", options.duration_seconds, "In seconds")
      ->check(CLI::PositiveNumber);
  program.callback([&] {
    if (options.channel_count > 1 && options.credentials.user.empty())
      throw CLI::ValidationError("--channels", "expected --user, because a guest has one channel");
    if (options.file_count < options.client_count)
      throw CLI::ValidationError("--files", "expected at least the value of --clients");
  });
  CLI11_PARSE(program, argument_count, arguments);
  options.thread_count = std::min(options.thread_count, options.client_count);
  fmt::print("{}\n", FormatAsJson(MeasureLoad(options)));
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace godwit::bench

int main(int argc, char** argv) {
  godwit::platform::ConfigureAllocator();
  return godwit::bench::RunProgram(argc, argv);
}
