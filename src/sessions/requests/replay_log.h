#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace godwit::proto::handover {
class ReplayLog;
}  // namespace godwit::proto::handover

namespace godwit::sessions {

// Applies a session's requests once across connections: it recognizes a repeated request ID, and
// retains encoded responses, numbered from 1, until the client acknowledges them. A client that
// awaits each response causes no allocation.
class ReplayLog {
 public:
  // Beyond `max_byte_count`, the oldest responses are discarded without acknowledgement.
  explicit ReplayLog(std::size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Returns false if `request_id` is not above every earlier one, unless it is the first repetition
  // of a request that a move has withdrawn.
  [[nodiscard]] bool RegisterRequest(std::uint64_t request_id);

  // Returns the number of the response that RetainResponse receives next.
  std::uint64_t GetNextSequenceNumber() const { return response_count_ + 1; }
  void RetainResponse(std::string_view response);

  // Discards the responses up to and including `sequence_number`.
  void AcknowledgeResponses(std::uint64_t sequence_number);

  // Returns true if every response after `sequence_number` is retained.
  bool CanReplayAfter(std::uint64_t sequence_number) const {
    return sequence_number >= last_evicted_sequence_number_;
  }

  // Returns the retained responses in order. They are valid until the log changes.
  std::vector<std::string_view> GetResponses() const;

  std::size_t GetByteCount() const { return buffer_.size() - start_offset_; }
  void ExportState(proto::handover::ReplayLog& state) const;
  // Requires: the log is new.
  void ImportState(const proto::handover::ReplayLog& state);

 private:
  using ResponseSize = std::uint32_t;

  // Returns the response at `offset` in `buffer_`, and advances `offset` to the next.
  std::string_view ReadResponse(std::size_t& offset) const;

  std::size_t max_byte_count_;
  std::uint64_t last_request_id_ = 0;
  std::set<std::uint64_t> withdrawn_request_ids_;
  std::uint64_t response_count_ = 0;
  std::uint64_t discarded_count_ = 0;
  std::uint64_t last_evicted_sequence_number_ = 0;
  std::string buffer_;  // From `start_offset_` on, each response follows its ResponseSize.
  std::size_t start_offset_ = 0;
};

}  // namespace godwit::sessions
