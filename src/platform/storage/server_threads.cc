#include "platform/storage/server_threads.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>
#include <system_error>
#include <thread>

#include "platform/runtime/clock.h"

namespace godwit::platform {
namespace {

// The part of the fastest call that can pass in the kernel, without a thread of the server.
constexpr Duration kMaxCallOverhead = 75us;
constexpr Duration kMinUsefulCallDuration = 200us;
// On a busy host, one of so many calls in a row still meets an idle core.
constexpr int kSerialCallCount = 32;
constexpr int kBurstCallsPerThread = 8;
// No call of a phase starts later, so that a lease renewal waits only briefly behind the burst.
constexpr Duration kMaxSerialDuration = 500ms;
constexpr Duration kMaxBurstDuration = 50ms;
// The longest wait for a thread of the server that a burst may cause, unless one call takes longer.
constexpr Duration kMaxQueueTime = 100ms;
// The nodes of one mount start, and become busy, at the same time.
constexpr int kMaxBurstDelayMs = 300;

Duration GetDuration(const CallInterval& call) { return call.end_time - call.start_time; }

// Returns false after a call that has failed or was too fast.
bool TimeCalls(const Function<bool() const>& call, int max_count, Duration max_duration,
               std::vector<CallInterval>& intervals) {
  const Time deadline = ReadBootClock() + max_duration;
  for (int count = 0; count < max_count; ++count) {
    const Time start_time = ReadBootClock();
    if (start_time >= deadline) break;
    const bool has_succeeded = call();
    intervals.push_back({start_time, has_succeeded ? ReadBootClock() : start_time});
    if (GetDuration(intervals.back()) < kMinUsefulCallDuration) return false;
  }
  return true;
}

// Appends the calls of `caller_count` threads. Returns false at the system's thread limit.
bool RunBurst(const Function<bool() const>& call, std::size_t caller_count,
              std::vector<CallInterval>& calls) {
  std::vector<std::vector<CallInterval>> thread_calls(caller_count);
  std::shared_mutex start_gate;
  try {
    std::vector<std::jthread> threads;
    threads.reserve(thread_calls.size());
    const std::lock_guard gate_lock(start_gate);
    for (std::vector<CallInterval>& intervals : thread_calls) {
      threads.emplace_back([&] {
        const std::shared_lock lock(start_gate);
        TimeCalls(call, kBurstCallsPerThread, kMaxBurstDuration, intervals);
      });
    }
  } catch (const std::system_error&) {
    return false;
  }
  for (const auto& intervals : thread_calls)
    calls.insert(calls.end(), intervals.begin(), intervals.end());
  return true;
}

}  // namespace

// The calls that lie within a period have each occupied a thread for `service_time` of it.
std::size_t ComputeMinThreadCount(std::vector<CallInterval> calls) {
  if (calls.empty()) return 0;
  const Duration min_duration = GetDuration(std::ranges::min(calls, {}, GetDuration));
  if (min_duration < kMinUsefulCallDuration) return 0;
  const Duration service_time = min_duration - kMaxCallOverhead;
  std::ranges::sort(calls, {}, &CallInterval::end_time);
  std::int64_t thread_count = 0;
  for (const CallInterval& first : calls) {
    std::int64_t call_count = 0;
    for (const CallInterval& last : calls) {
      if (last.start_time < first.start_time) continue;
      const Duration period = last.end_time - first.start_time;
      thread_count = std::max(thread_count, ++call_count * service_time / period);
    }
  }
  return thread_count;
}

std::optional<std::size_t> MeasureMinThreadCount(const Function<bool() const>& call) {
  std::vector<CallInterval> calls;
  if (!TimeCalls(call, kSerialCallCount, kMaxSerialDuration, calls)) return std::nullopt;

  std::this_thread::sleep_for(ReadBootClock().time_since_epoch() / 1us % kMaxBurstDelayMs * 1ms);
  const Duration call_duration = GetDuration(std::ranges::min(calls, {}, GetDuration));
  const std::size_t callers_per_thread =
      1 + std::max<std::size_t>(kMaxQueueTime / call_duration, 1);
  std::size_t thread_count = 0;
  for (std::size_t caller_count = 0;;) {
    // ComputeMinThreadCount rounds down.
    const std::size_t next_count =
        std::min((thread_count + 1) * callers_per_thread, kMaxServerThreadCount);
    if (next_count <= caller_count || !RunBurst(call, next_count, calls)) return thread_count;
    caller_count = next_count;
    thread_count = ComputeMinThreadCount(calls);
  }
}

}  // namespace godwit::platform
