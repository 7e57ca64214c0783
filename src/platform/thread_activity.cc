#include "platform/thread_activity.h"

#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

#include <fmt/format.h>
#include <unistd.h>

#include "platform/first_line.h"

namespace godwit::platform {

membership::ThreadActivity ReadThreadActivity(pid_t thread_id) {
  // Indices of the fields after the thread's name; see proc(5).
  constexpr std::size_t kState = 0;
  constexpr std::size_t kUserTime = 11;
  constexpr std::size_t kSystemTime = 12;

  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread_id));
  const std::string line = ReadFirstLine(file);
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kSystemTime) return {.is_runnable = true};
  const std::int64_t tick_count = std::stoll(fields[kUserTime]) + std::stoll(fields[kSystemTime]);
  return {.is_runnable = fields[kState] == "R",
          .cpu_time = Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count};
}

}  // namespace godwit::platform
