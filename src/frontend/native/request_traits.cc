#include "frontend/native/request_traits.h"

#include <algorithm>

#include "platform/network/admin_idempotency.h"

namespace godwit::frontend::native {
namespace {

constexpr std::size_t kPageSizeEstimate = std::size_t{256} << 10;
// Above its memory, because a page of a listing also takes milliseconds of processor time. With 64
// in progress, one client delayed the others by over 0.5 s.
constexpr std::size_t kListingCost = std::size_t{4} << 20;

bool IsReadOnly(const proto::AdminRequest& request) {
  return platform::GetIdempotency(request) == proto::READ_ONLY;
}

}  // namespace

bool IsIdempotent(const proto::Request& request) {
  switch (request.body_case()) {
    case proto::Request::kCancel:
    case proto::Request::kEcho:
    case proto::Request::kGetAcl:
    case proto::Request::kList:
    case proto::Request::kQueryInfo:
    case proto::Request::kRead:
    case proto::Request::kStat:
      return true;
    case proto::Request::kAdmin:
      return IsReadOnly(request.admin());
    default:
      return false;
  }
}

bool CanWaitForLock(const proto::Request& request) { return request.lock().timeout_ms() != 0; }

bool IsAlwaysAdmitted(const proto::Request& request) {
  return request.has_close() || request.has_unlock() || request.has_cancel() ||
         request.has_tree_disconnect() || request.has_echo() || request.has_admin();
}

bool NeedsValidTicket(const proto::Request& request) {
  return request.has_admin() || !(IsAlwaysAdmitted(request) || request.has_logoff());
}

sessions::RequestLoad EstimateLoad(const proto::Request& request) {
  using enum sessions::LockStep;
  const bool is_access =
      request.has_read() || request.has_write() || request.has_flush() || request.has_query_info();
  return {.is_urgent = IsAlwaysAdmitted(request) || request.has_logoff(),
          .has_listing = request.has_list(),
          .lock_step = request.has_lock()     ? kLock
                       : request.has_unlock() ? kUnlock
                       : is_access            ? kAccess
                                              : kNone,
          .transfer_byte_count =
              std::min<std::size_t>(request.read().length(), kMaxIoSize) + request.data().size()};
}

sessions::RequestCost EstimateCost(const proto::Request& request, std::size_t request_size) {
  if (request.has_read()) {
    return {request_size + std::min<std::size_t>(request.read().length(), kMaxIoSize),
            sessions::HandleId{request.read().handle_id()}};
  }
  if (request.has_list()) return {request_size + kListingCost};
  if (request.has_write()) return {request_size, sessions::HandleId{request.write().handle_id()}};
  return {request_size +
          (request.has_get_acl() || IsReadOnly(request.admin()) ? kPageSizeEstimate : 0)};
}

}  // namespace godwit::frontend::native
