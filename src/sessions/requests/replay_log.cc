#include "sessions/requests/replay_log.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "godwit/proto/handover.pb.h"

namespace godwit::sessions {
namespace {

constexpr std::size_t kMaxIdleCapacity = 4096;

}  // namespace

bool ReplayLog::RegisterRequest(std::uint64_t request_id) {
  if (request_id <= last_request_id_) return withdrawn_request_ids_.erase(request_id) > 0;
  last_request_id_ = request_id;
  return true;
}

void ReplayLog::RetainResponse(std::string_view response) {
  const auto size = static_cast<ResponseSize>(response.size());
  buffer_.append(reinterpret_cast<const char*>(&size), sizeof(size)).append(response);
  ++response_count_;
  while (buffer_.size() - start_offset_ > max_byte_count_) {
    last_evicted_sequence_number_ = discarded_count_ + 1;
    AcknowledgeResponses(last_evicted_sequence_number_);
  }
}

void ReplayLog::AcknowledgeResponses(std::uint64_t sequence_number) {
  for (; discarded_count_ < std::min(sequence_number, response_count_); ++discarded_count_) {
    ReadResponse(start_offset_);
  }
  if (start_offset_ <= buffer_.size() / 2) return;
  buffer_.erase(0, std::exchange(start_offset_, 0));
  if (buffer_.capacity() > std::max(kMaxIdleCapacity, 8 * buffer_.size())) buffer_.shrink_to_fit();
}

std::vector<std::string_view> ReplayLog::GetResponses() const {
  std::vector<std::string_view> responses;
  for (std::size_t offset = start_offset_; offset < buffer_.size();) {
    responses.push_back(ReadResponse(offset));
  }
  return responses;
}

void ReplayLog::ExportState(proto::handover::ReplayLog& state) const {
  state.set_last_request_id(last_request_id_);
  for (const std::uint64_t id : withdrawn_request_ids_) state.add_withdrawn_request_ids(id);
  state.set_discarded_count(discarded_count_);
  state.set_last_evicted_sequence_number(last_evicted_sequence_number_);
  for (const std::string_view response : GetResponses()) state.add_responses()->assign(response);
}

void ReplayLog::ImportState(const proto::handover::ReplayLog& state) {
  last_request_id_ = state.last_request_id();
  withdrawn_request_ids_ = {state.withdrawn_request_ids().begin(),
                            state.withdrawn_request_ids().end()};
  response_count_ = discarded_count_ = state.discarded_count();
  last_evicted_sequence_number_ = state.last_evicted_sequence_number();
  for (const std::string& response : state.responses()) RetainResponse(response);
}

std::string_view ReplayLog::ReadResponse(std::size_t& offset) const {
  ResponseSize size = 0;
  std::memcpy(&size, &buffer_[offset], sizeof(size));
  const std::string_view response(&buffer_[offset + sizeof(size)], size);
  offset += sizeof(size) + size;
  return response;
}

}  // namespace godwit::sessions
