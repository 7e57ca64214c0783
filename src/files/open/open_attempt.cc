#include "files/open/open_attempt.h"

#include "files/descriptors/descriptor_cache.h"
#include "files/handles/handle_closer.h"
#include "files/open/lease_options.h"

namespace godwit::files {

JobKey OpenAttempt::GetJobKey() const {
  const std::uint32_t file_system_id = tree.options.file_system_id;
  return location.metadata ? MakeFileJobKey(file_system_id, location.metadata->inode)
                           : MakeDirectoryJobKey(file_system_id, location.parent.metadata.inode);
}

records::OpenRequest OpenAttempt::MakeRecordRequest(locking::Access access) {
  records::LeaseOptions lease = MakeLeaseOptions(options);
  const records::LeaseRequest* request = lease.request;
  if (IsDirectory(*location.metadata)) {
    lease = {.wait = lease.wait};
    // A directory gets only a lease of version 2, and no write caching (MS-SMB2 3.3.5.9.11).
    if (request != nullptr && !request->epoch) request = nullptr;
  }
  if (request != nullptr) {
    lease_request = *request;
    lease_request.file_size = IsTruncating(options.disposition) ? 0 : location.metadata->size;
    if (IsDirectory(*location.metadata))
      lease_request.caching = request->caching - records::Caching::kWrite;
    lease.request = &lease_request;
  }
  return {.mode = {access, options.share},
          .name = location.GetLinkHash(*location.metadata),
          .needs_versions = options.needs_versions,
          .session = options.session,
          .lease = lease};
}

Task<Status> OpenAttempt::OpenParent() {
  co_await permit.Acquire();
  co_return co_await services.resolver.OpenDirectory(tree, location.parent);
}

Handle& OpenAttempt::AddHandle(records::HandleClaim& claim) {
  Handle& handle = services.handles.AddHandle(tree, location, claim);
  handle.is_opening = true;
  handle.parent_lease = options.parent_lease;
  return handle;
}

void OpenAttempt::CompleteHandle(Handle& handle, CreateAction action) {
  handle.is_opening = false;
  handle.access = options.access;
  handle.share = options.share;
  handle.is_delete_on_close = options.is_delete_on_close;
  handle.is_for_one_request = options.is_for_one_request;
  handle.is_write_through = options.is_write_through;
  handle.has_checked_cache_owners = !location.attributes || !location.attributes->has_cache_owners;
  handle.claim->must_record_lock = !handle.has_checked_cache_owners;
  handle.has_prepared_attributes =
      action != CreateAction::kOpened ||
      !DependsOnModificationTime(location.metadata.value(), location.attributes.value());
  if (!location.descriptor.IsOpen()) return;
  const DescriptorCache::Pin pin = services.descriptors.AddDescriptor(handle, location);
  if (action != CreateAction::kOpened && !handle.is_directory)
    services.descriptors.MarkWritten(*pin);
}

Task<> OpenAttempt::CloseHandle(Handle& handle) {
  // This handle can be the last of a deleted link, whose removal needs both.
  location.CloseDescriptors();
  permit.AllowRevocation();
  UnlockName();
  std::ignore = co_await services.closer.Close(handle);
}

void OpenAttempt::UnlockName() {
  creation.reset();
  name_lock = {};
}

}  // namespace godwit::files
