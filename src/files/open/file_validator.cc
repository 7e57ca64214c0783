#include "files/open/file_validator.h"

#include "files/descriptors/shared_descriptors.h"
#include "namespace/resolution/entry_reader.h"
#include "namespace/resolution/path_resolver.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

JobKey GetJobKey(const Location& location) {
  return MakeFileJobKey(location.parent.file_system_id, location.metadata->inode);
}

}  // namespace

Task<Result<bool>> FileValidator::ValidateFile(const Tree& tree, OpenMode mode, Checks checks,
                                               Location& location) {
  if (tree.options.is_storage_exclusive) checks = {.name = checks.name};
  return mode == OpenMode::kRead && !location.descriptor.IsOpen()
             ? OpenForReaders(tree, checks, location)
             : OpenAndValidate(tree, mode, checks, location);
}

// Otherwise all readers that arrive during a file's first open would open it too, and FUSE can
// serialize their lookups. A reader waits at most once, and then makes its own checks.
Task<Result<bool>> FileValidator::OpenForReaders(const Tree& tree, Checks checks,
                                                 Location& location) {
  const records::RecordKey file = location.GetFileKey();
  if (const auto pending = pending_opens_.find(file); pending != pending_opens_.end())
    co_await pending->second.Wait();
  if (co_await TryShareDescriptor(tree, checks, location)) co_return false;
  // Only a stored security descriptor lets different users share the result.
  if (tree.root->mount.info.is_local || !location.permissions.value().is_stored ||
      pending_opens_.contains(file))
    co_return co_await OpenAndValidate(tree, OpenMode::kRead, checks, location);
  const auto pending = pending_opens_.try_emplace(file, environment_.scheduler).first;
  const Result<bool> result = co_await OpenAndValidate(tree, OpenMode::kRead, checks, location);
  pending->second.NotifyAll();
  pending_opens_.erase(pending);
  co_return result;
}

Task<Result<bool>> FileValidator::OpenAndValidate(const Tree& tree, OpenMode mode, Checks checks,
                                                  Location& location) {
  const bool is_open = location.descriptor.IsOpen();
  const KeySet expected_keys = reader_.GetExpectedKeys();
  const auto validate = [&](FileSystem& file_system) -> Result<bool> {
    const auto result =
        is_open ? CheckFile(file_system, location, *location.descriptor,
                            {.descriptor = checks.descriptor, .posix_acl = checks.posix_acl})
                : OpenAndCheckFile(file_system, closer_, tree, mode, checks, location);
    if (!result) return Fail(result.error());
    const bool is_confirmed = ConfirmsAttributes(*result, location);
    location.metadata = result->metadata;
    if (is_confirmed) return false;
    const Status status = RereadFile(file_system, expected_keys, location);
    return status == Status::kSuccess ? Result<bool>(true) : Fail(status);
  };
  const bool was_stored = location.permissions.value().is_stored;
  const Result<bool> result =
      co_await storage_.Run(GetJobKey(location), JobLength::kShort, validate);
  location.lookup_descriptor = {};
  // The daemon can have opened it as itself, for permissions that the file no longer has.
  if (result && mode == OpenMode::kRead && !is_open &&
      was_stored == location.permissions->is_stored) {
    shared_descriptors_.AddDescriptor(tree, location);
    if (tree.options.is_storage_exclusive) shared_descriptors_.SetStamp(location);
  }
  co_return result;
}

Task<bool> FileValidator::TryReuseDescriptor(const Tree& tree, PathResolver& resolver,
                                             Location& location) {
  OwnedDescriptor file = shared_descriptors_.FindDescriptor(tree, location);
  if (!file.IsOpen()) co_return false;
  // That stamp can be the later one, and so both must hold.
  const names::Stamp stamp = shared_descriptors_.FindStamp(location);
  if (stamp.epoch != location.stamp.epoch) co_return false;
  Location entry{.path = location.path,
                 .parent = location.parent.CopyAddress(),
                 .metadata = location.metadata,
                 .stamp = {stamp.epoch, std::min(stamp.time, location.stamp.time)}};
  if (!co_await resolver.IsUnchanged(entry)) co_return false;
  environment_.counters.Increment("files.shared_descriptors");
  location.metadata->device = tree.root->device;
  location.descriptor = std::move(file);
  location.lookup_descriptor = {};
  co_return true;
}

// Fails after any change of the attributes, which can also change whom the storage admits.
Task<bool> FileValidator::TryShareDescriptor(const Tree& tree, Checks checks, Location& location) {
  OwnedDescriptor file = shared_descriptors_.FindDescriptor(tree, location);
  if (!file.IsOpen()) co_return false;
  const CheckKey key{*file, checks.name ? location.GetNameHash() : locking::NameHash(),
                     checks.descriptor ? location.permissions->descriptor.get() : nullptr,
                     checks.posix_acl};
  const Result<CheckResult> result = co_await shared_checks_.Run(key, [&] {
    return storage_.Run(GetJobKey(location), JobLength::kShort, [&](FileSystem& file_system) {
      return CheckFile(file_system, location, *file, checks);
    });
  });
  // A removed file can have left its inode number to the entry's.
  if (!result || result->metadata.link_count == 0 || !ConfirmsAttributes(*result, location)) {
    shared_descriptors_.DiscardDescriptor(location.GetFileKey());
    co_return false;
  }
  environment_.counters.Increment("files.shared_descriptors");
  location.metadata = result->metadata;
  location.descriptor = std::move(file);
  location.lookup_descriptor = {};
  if (tree.options.is_storage_exclusive) shared_descriptors_.SetStamp(location);
  co_return true;
}

}  // namespace godwit::files
