#include "client/unsaved_writes.h"

#include <utility>

namespace godwit::client {

void UnsavedWrites::RecordResponse(const proto::Request& request, const proto::Response& response,
                                   std::uint64_t last_request_id, bool may_have_created_file) {
  // A close or a logoff closes handles also if it fails, and its caller gets the error.
  if (request.has_close()) {
    unsaved_request_ids_.erase(request.close().handle_id());
    write_through_handle_ids_.erase(request.close().handle_id());
  } else if (request.has_logoff()) {
    unsaved_request_ids_.clear();
  } else if (response.status() != 0) {
    return;
  } else if (request.has_open()) {
    const std::uint64_t handle_id = response.open().handle_id();
    if (request.open().write_through()) write_through_handle_ids_.insert(handle_id);
    if ((response.open().action() != proto::OpenResponse::OPENED || may_have_created_file) &&
        !request.open().delete_on_close() && !request.open().temporary()) {
      unsaved_request_ids_[handle_id] = request.id();
    }
  } else if (request.has_write() || request.set_info().has_size()) {
    const std::uint64_t handle_id =
        request.has_write() ? request.write().handle_id() : request.set_info().handle_id();
    if (request.has_write() && write_through_handle_ids_.contains(handle_id)) {
      unsaved_request_ids_.erase(handle_id);
    } else {
      unsaved_request_ids_[handle_id] = last_request_id;
    }
  } else if (request.has_flush()) {
    const auto entry = unsaved_request_ids_.find(request.flush().handle_id());
    if (entry != unsaved_request_ids_.end() && request.id() > entry->second) {
      unsaved_request_ids_.erase(entry);
    }
  }
}

void UnsavedWrites::RecordSessionEnd() {
  for (const auto& [handle_id, request_id] : unsaved_request_ids_)
    lost_handle_ids_.insert(handle_id);
  unsaved_request_ids_.clear();
  write_through_handle_ids_.clear();
}

std::size_t UnsavedWrites::TakeLostHandleCount() {
  return std::exchange(lost_handle_ids_, {}).size();
}

}  // namespace godwit::client
