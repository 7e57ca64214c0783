#pragma once

#include <string>
#include <utility>

#include "apps/godwit/command.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli {

// Sends a request whose response has no body.
inline CommandTask SendChange(Context& context, proto::AdminRequest request) {
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  co_return {};
}

// Returns the merged pages of a listing. `prepare_next_page(request, response)` sets the request's
// `start_after` and returns true, or returns false after the last page.
inline Task<Result<proto::AdminResponse, Error>> FetchAllPages(
    Context& context, proto::AdminRequest request,
    bool (*prepare_next_page)(proto::AdminRequest&, const proto::AdminResponse&)) {
  proto::AdminResponse merged;
  while (true) {
    const auto response = co_await context.session.SendAdminRequest(request);
    if (!response) co_return Fail(response.error());
    merged.MergeFrom(*response);
    if (!prepare_next_page(request, *response)) co_return merged;
  }
}

inline Task<Result<proto::AdminResponse, Error>> FetchShares(Context& context) {
  proto::AdminRequest first_request;
  first_request.mutable_share_list();
  return FetchAllPages(
      context, first_request,
      [](proto::AdminRequest& request, const proto::AdminResponse& response) {
        const auto& page = response.share_list();
        if (!page.has_more()) return false;
        request.mutable_share_list()->set_start_after(page.shares().rbegin()->name());
        return true;
      });
}

inline Task<Result<proto::AdminResponse, Error>> FetchUsers(Context& context) {
  proto::AdminRequest first_request;
  first_request.mutable_user_list();
  return FetchAllPages(
      context, first_request,
      [](proto::AdminRequest& request, const proto::AdminResponse& response) {
        const auto& page = response.user_list();
        if (!page.has_more()) return false;
        request.mutable_user_list()->set_start_after(page.users().rbegin()->name());
        return true;
      });
}

inline Task<Result<proto::AdminResponse, Error>> FetchGroups(Context& context) {
  proto::AdminRequest first_request;
  first_request.mutable_group_list();
  return FetchAllPages(
      context, first_request,
      [](proto::AdminRequest& request, const proto::AdminResponse& response) {
        const auto& page = response.group_list();
        if (!page.has_more()) return false;
        request.mutable_group_list()->set_start_after(page.groups().rbegin()->name());
        return true;
      });
}

}  // namespace godwit::cli
