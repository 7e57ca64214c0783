#include "files/replaced_files.h"

#include "files/context.h"

namespace godwit::files {

Task<Status> CheckFileIsNamed(Context& context, Handle& handle) {
  const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
  if (link == nullptr || link->FindHiddenName() == nullptr) co_return Status::kSuccess;
  // The replacement may be in progress, or have failed, and the file can have other hard links.
  const HandleTable::Call call(context.handles, handle);
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto location = co_await context.locator.LocateLink(handle, std::nullopt);
  if (!location) co_return location.error();
  const bool is_hidden = IsInternalName(GetLastName(GetParentPath(location->path)));
  co_return is_hidden && location->metadata->link_count == 1 ? Status::kDeletePending
                                                             : Status::kSuccess;
}

}  // namespace godwit::files
