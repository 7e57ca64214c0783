#include "client/request_properties.h"

#include "platform/network/admin_idempotency.h"

namespace godwit::client {
namespace {

using proto::OpenRequest;
using proto::Request;

bool IsSafeToRepeat(const OpenRequest& request) {
  return !request.delete_on_close() && (request.disposition() == OpenRequest::OPEN ||
                                        request.disposition() == OpenRequest::OPEN_IF);
}

}  // namespace

std::uint32_t GetRequestTreeId(const Request& request) {
  switch (request.body_case()) {
    case Request::kOpen:
      return request.open().tree_id();
    case Request::kStat:
      return request.stat().tree_id();
    case Request::kList:
      return request.list().tree_id();
    case Request::kMakeDirectory:
      return request.make_directory().tree_id();
    case Request::kRename:
      return request.rename().tree_id();
    case Request::kHardLink:
      return request.hard_link().tree_id();
    case Request::kRemove:
      return request.remove().tree_id();
    case Request::kGetAcl:
      return request.get_acl().tree_id();
    case Request::kSetAcl:
      return request.set_acl().tree_id();
    default:
      return 0;
  }
}

bool IsSafeToRepeat(const Request& request) {
  if (request.has_open()) return IsSafeToRepeat(request.open());
  if (request.has_admin())
    return platform::GetIdempotency(request.admin()) != proto::NOT_IDEMPOTENT;
  return request.has_stat() || request.has_list() || request.has_get_acl() || request.has_echo();
}

}  // namespace godwit::client
