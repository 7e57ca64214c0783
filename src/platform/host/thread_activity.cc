#include "platform/host/thread_activity.h"

#include <filesystem>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>
#include <vector>

#include <fmt/format.h>
#include <unistd.h>

#include "platform/host/first_line.h"

namespace godwit::platform {
namespace {

constexpr std::string_view kTaskDirectory = "/proc/self/task";

// Returns nullopt if the thread has exited.
std::optional<membership::ThreadActivity> ReadStatFile(pid_t thread_id) {
  // Indices of the fields after the thread's name; see proc(5).
  constexpr std::size_t kState = 0;
  constexpr std::size_t kUserTime = 11;
  constexpr std::size_t kSystemTime = 12;

  std::ifstream file(fmt::format("{}/{}/stat", kTaskDirectory, thread_id));
  const std::string line = ReadFirstLine(file);
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kSystemTime) return std::nullopt;
  const std::int64_t tick_count = std::stoll(fields[kUserTime]) + std::stoll(fields[kSystemTime]);
  return {{.is_runnable = fields[kState] == "R",
           .cpu_time = Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count}};
}

std::optional<membership::ThreadActivity> FindOtherRunnableThread() {
  std::error_code error;
  for (std::filesystem::directory_iterator task(kTaskDirectory, error); task != end(task);
       task.increment(error)) {
    const pid_t thread_id = std::stoi(task->path().filename());
    if (thread_id == gettid()) continue;
    const auto activity = ReadStatFile(thread_id);
    if (activity && activity->is_runnable) return activity;
  }
  return std::nullopt;
}

}  // namespace

membership::ThreadActivity ReadThreadActivity(pid_t thread_id) {
  const auto activity = ReadStatFile(thread_id);
  if (!activity) return {.is_runnable = true};
  return activity->is_runnable ? *activity : FindOtherRunnableThread().value_or(*activity);
}

}  // namespace godwit::platform
