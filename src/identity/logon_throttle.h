#pragma once

#include <cstddef>
#include <string>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"

namespace godwit::identity {

// Limits how fast one source, a client host with a user name, can test passwords. Other hosts are
// not affected, so nobody can lock a user out. It is a leaky bucket that failures fill.
class LogonThrottle {
 public:
  // This many failures are not delayed. After them, one password is tested per interval.
  static constexpr int kBurstCount = 10;
  static constexpr Duration kInterval = 1s;
  static constexpr Duration kMaxDelay = 4s;
  // After a logon, this many passwords are tested at once although the bucket is full. A program
  // that repeats an old password thus does not delay the same desktop's other logons.
  static constexpr int kCreditCount = 128;

  struct Admission {
    bool is_tested = true;
    Duration test_delay{};
    Duration failure_delay{};  // Follows `test_delay`.
  };

  // Counts the attempt as a failure, until RecordSuccess.
  Admission AdmitAttempt(const std::string& source, Time now);
  void RecordSuccess(const std::string& source, Time now);

 private:
  struct Bucket {
    Time drain_time;  // When it will be empty.
    int credit_count = 0;
  };

  boost::unordered_flat_map<std::string, Bucket> buckets_;
  std::size_t pruning_size_ = 0;
};

}  // namespace godwit::identity
