// The C++ client's column of time_operations.py, which prepares the share and defines the output.

#include <algorithm>
#include <ctime>

#include <fmt/format.h>

#include "base/check.h"
#include "client/run_task.h"
#include "client/share.h"

namespace godwit::bench {
namespace {

constexpr std::size_t kSmallSize = 4 << 10;
constexpr std::size_t kLargeSize = 128 << 20;
constexpr int kFastRepeatCount = 200;
constexpr int kSlowRepeatCount = 3;

template <typename Value>
Value GetValue(Result<Value, client::Error> result) {
  GODWIT_CHECK(result.has_value(), "a request failed with {}: {}",
               GetStatusName(result.error().status), result.error().message);
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

// `operation` gets the index of the repetition.
Task<> TimeOperation(std::string name, int repeat_count, Function<Task<>(int)> operation) {
  std::vector<std::chrono::duration<double>> durations;
  const std::clock_t start_cpu_time = std::clock();
  for (int index = 0; index < repeat_count; ++index) {
    const auto start_time = std::chrono::steady_clock::now();
    co_await operation(index);
    durations.emplace_back(std::chrono::steady_clock::now() - start_time);
  }
  const double cpu_time = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  std::ranges::sort(durations);
  fmt::print("{}\t{}\t{}\n", name, durations[repeat_count / 2].count(), cpu_time / repeat_count);
}

Task<> TimeHandleOperations(client::Share share) {
  const client::File file = GetValue(co_await share.Open(
      "cpp/file", {.access = proto::ACCESS_RIGHT_READ_DATA | proto::ACCESS_RIGHT_WRITE_DATA,
                   .disposition = proto::OpenRequest::CREATE}));
  co_await TimeOperation("open + close", kFastRepeatCount, [&](int) -> Task<> {
    GetValue(co_await GetValue(co_await share.Open("10/0")).Close());
  });
  co_await TimeOperation("lock + unlock", kFastRepeatCount, [&](int) -> Task<> {
    GetValue(co_await file.Lock({.length = 1}));
    GetValue(co_await file.Unlock(0, 1));
  });
  for (const auto& [label, size, count] : {std::tuple("4 KiB", kSmallSize, kFastRepeatCount),
                                           std::tuple("128 MiB", kLargeSize, kSlowRepeatCount)}) {
    const std::string data(size, 'x');
    co_await TimeOperation(fmt::format("write {}", label), count,
                           [&](int) -> Task<> { GetValue(co_await file.Write(0, data)); });
    co_await TimeOperation(fmt::format("read {}", label), count, [&](int) -> Task<> {
      const std::size_t read_size = GetValue(co_await file.Read(0, data.size())).size();
      GODWIT_CHECK(read_size == data.size(), "read_size={}; expected {}", read_size, data.size());
    });
  }
}

Task<> TimePathOperations(client::Share share) {
  co_await TimeOperation("stat", kFastRepeatCount,
                         [&](int) -> Task<> { GetValue(co_await share.Stat("10/0")); });
  for (const std::size_t size : {10, 100'000}) {
    const int count = size == 10 ? kFastRepeatCount : kSlowRepeatCount;
    co_await TimeOperation(fmt::format("list {}", size), count, [&](int) -> Task<> {
      const auto entries = GetValue(co_await share.ListDirectory(std::to_string(size)));
      GODWIT_CHECK(entries.size() == size, "entry_count={}; expected {}", entries.size(), size);
    });
  }
  co_await TimeOperation("mkdir", kFastRepeatCount, [&](int index) -> Task<> {
    GetValue(co_await share.MakeDirectory(fmt::format("cpp/a{}", index)));
  });
  co_await TimeOperation("rename", kFastRepeatCount, [&](int index) -> Task<> {
    GetValue(co_await share.Rename(fmt::format("cpp/{}", index), fmt::format("cpp/b{}", index)));
  });
  co_await TimeOperation("delete", kFastRepeatCount, [&](int index) -> Task<> {
    GetValue(co_await share.Remove(fmt::format("cpp/b{}", index)));
  });
}

Task<> TimeDatabaseOperations(client::Session& session) {
  co_await TimeOperation("commit", kFastRepeatCount, [&](int index) -> Task<> {
    proto::AdminRequest request;
    request.mutable_database_commit()->set_database("cpp");
    proto::DatabaseEntry& entry = *request.mutable_database_commit()->add_puts();
    entry.set_key(std::to_string(index));
    entry.set_value("value");
    GetValue(co_await session.SendAdminRequest(std::move(request)));
  });
  co_await TimeOperation("get key", kFastRepeatCount, [&](int index) -> Task<> {
    proto::AdminRequest request;
    request.mutable_database_get()->set_database("cpp");
    request.mutable_database_get()->set_key(std::to_string(index));
    const auto response = GetValue(co_await session.SendAdminRequest(std::move(request)));
    GODWIT_CHECK(response.database_get().value() == "value", "key={} has a wrong value", index);
  });
}

Task<Result<void, client::Error>> TimeAllOperations(platform::EventLoop& loop,
                                                    const client::Configuration& configuration) {
  const client::SessionOptions options{.node = NodeId{0}};
  co_await TimeOperation("connect + close", kFastRepeatCount, [&](int) -> Task<> {
    client::Session session(loop, configuration, options);
    GetValue(co_await session.Connect());
    GetValue(co_await session.LogOff());
  });
  client::Session session(loop, configuration, options);
  co_await TimeHandleOperations({session, "data"});
  co_await TimePathOperations({session, "data"});
  co_await TimeDatabaseOperations(session);
  co_return co_await session.LogOff();
}

}  // namespace
}  // namespace godwit::bench

int main(int argc, char** argv) {
  const auto configuration = godwit::client::ReadConfiguration(argc == 2 ? argv[1] : "");
  if (!configuration) {
    fmt::print(stderr, "{}\nUsage: godwit-time-operations CLIENT_TOML\n", configuration.error());
    return 2;
  }
  godwit::platform::EventLoop loop;
  godwit::bench::GetValue(
      godwit::client::RunTask(loop, godwit::bench::TimeAllOperations(loop, *configuration)));
}
