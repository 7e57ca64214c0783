#include "bench/history/clock_offset.h"

namespace godwit::bench {

void ConvertTimes(std::span<Operation> operations, const ClockOffset& first,
                  const ClockOffset& last) {
  const double drift = 1.0 * (last.offset - first.offset) / (last.remote_time - first.remote_time);
  for (Operation& operation : operations) {
    for (Timestamp* time : {&operation.scheduled_time, &operation.send_time, &operation.answer_time,
                            &operation.end_time}) {
      *time += first.offset + std::chrono::round<Duration>(drift * (*time - first.remote_time));
    }
  }
}

std::vector<Operation> WidenIntervals(std::span<const Operation> history, Duration margin) {
  std::vector<Operation> result(history.begin(), history.end());
  for (Operation& operation : result) {
    operation.send_time -= margin;
    operation.answer_time += margin;
    operation.end_time += margin;
  }
  return result;
}

}  // namespace godwit::bench
