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

}  // namespace godwit::cli
