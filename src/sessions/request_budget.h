#pragma once

#include <cstddef>

#include "sessions/limits.h"

namespace godwit::sessions {

// Counts a session's requests in progress and their buffers. It belongs to the session so that a
// client cannot exceed its limits by reconnecting.
class RequestBudget {
 public:
  explicit RequestBudget(const Limits& limits) : limits_(limits) {}

  void AddRequest(std::size_t byte_count) {
    ++request_count_;
    byte_count_ += byte_count;
  }

  void RemoveRequest(std::size_t byte_count) {
    --request_count_;
    byte_count_ -= byte_count;
  }

  bool IsUnused() const { return request_count_ == 0; }
  bool IsExhausted() const {
    return request_count_ >= limits_.max_request_count || byte_count_ >= GetMaxByteCount();
  }

  std::size_t GetMaxByteCount() const { return limits_.max_request_bytes; }

 private:
  const Limits& limits_;
  std::size_t request_count_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace godwit::sessions
