#pragma once

#include <cstddef>
#include <cstdint>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "godwit/proto/client.pb.h"

namespace godwit::client {

// The handles whose acknowledged writes, creation or truncation no flush or close has saved yet.
class UnsavedWrites {
 public:
  // `last_request_id` is the latest that the session has sent.
  void RecordResponse(const proto::Request& request, const proto::Response& response,
                      std::uint64_t last_request_id, bool may_have_created_file);
  void RecordSessionEnd();
  // A call on the handle has told its caller of the loss.
  void RecordReportedLoss(std::uint64_t handle_id) { lost_handle_ids_.erase(handle_id); }
  // Returns the number of handles whose lost writes no call has reported, and forgets them.
  std::size_t TakeLostHandleCount();

 private:
  // For each handle, the ID above which a flush saves its writes.
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> unsaved_request_ids_;
  boost::unordered_flat_set<std::uint64_t> write_through_handle_ids_;
  boost::unordered_flat_set<std::uint64_t> lost_handle_ids_;
};

}  // namespace godwit::client
