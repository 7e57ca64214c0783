#include "files/io/replaced_files.h"

#include "file_store/descriptor_budget.h"
#include "file_store/hidden_links.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {

Task<Status> ReplacedFiles::CheckFileIsNamed(Handle& handle) {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  if (link == nullptr || link->FindHiddenName() == nullptr) co_return Status::kSuccess;
  // The replacement may be in progress, or have failed, and the file can have other hard links.
  const HandleTable::Call call(handles_, handle);
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await locator_.LocateLink(handle, std::nullopt);
  if (!location) co_return location.error();
  if (!IsInternalName(GetLastName(GetParentPath(location->path)))) co_return Status::kSuccess;
  if (location->metadata->link_count == 1) co_return Status::kDeletePending;
  location->CloseDescriptors();
  const std::set<std::string> root_paths =
      roots_.GetProtectedPaths().ListOverlappingRoots(GetParentPath(GetParentPath(location->path)));
  const SystemResult<bool> is_unnamed =
      co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
        return HasOnlyHiddenLinks(file_system, root_paths, handle.identity);
      });
  if (!is_unnamed) co_return Status::kUnexpectedIoError;
  co_return *is_unnamed ? Status::kDeletePending : Status::kSuccess;
}

}  // namespace godwit::files
