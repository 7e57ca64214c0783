#include "file_store/validation_jobs.h"

#include <absl/container/inlined_vector.h>

#include "effects/concurrent_calls.h"
#include "file_store/access_rules.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using std::errc;

std::string GetNameInParent(const Location& location) {
  return location.is_root ? "." : location.GetName();
}

// The lookup found a file of another type, or none, or the file has been removed since.
Status ToLookupStatus(errc error) {
  const bool is_race = IsRemovalError(error) || error == errc::is_a_directory ||
                       error == errc::too_many_symbolic_link_levels;
  return is_race ? Status::kRetry : ToStatus(error);
}

bool IsSameKind(const FileMetadata& current, const FileMetadata& earlier) {
  return IsSameFile(current, earlier) && current.type == earlier.type;
}

// The kernel applies the user's quota and the storage's own ACLs. Its POSIX permissions can be
// narrower than a stored descriptor, and it does not know who owns root's files.
SystemResult<Descriptor> OpenAsUser(FileSystem& file_system, const Tree& tree, OpenMode mode,
                                    const Location& location, Descriptor base,
                                    const std::string& name) {
  const auto open_entry = [&] {
    return file_system.OpenFile(base, name, mode, tree.root->io_mode);
  };
  const bool is_stored = location.permissions.value().is_stored;
  if (mode == OpenMode::kPath || (mode == OpenMode::kRead && is_stored)) return open_entry();
  file_system.SetCredentials(tree.options.credentials);
  const auto opened = open_entry();
  file_system.SetCredentials(std::nullopt);
  const bool may_have_other_right =
      is_stored || location.parent.permissions.value().is_stored || CanOverridePosix(tree);
  return opened == Fail(errc::permission_denied) && may_have_other_right ? open_entry() : opened;
}

// Opens the file of `base`, which has OpenMode::kPath, and checks it meanwhile.
Result<CheckResult> ReopenAndCheckFile(FileSystem& file_system, DescriptorCloser& closer,
                                       const Tree& tree, OpenMode mode, Checks checks,
                                       Descriptor base, Location& location) {
  const auto [result, opened] = CallConcurrently(
      file_system, [&](FileSystem& own) { return CheckFile(own, location, base, checks); },
      [&](FileSystem& own) { return OpenAsUser(own, tree, mode, location, base, ""); });
  if (opened) location.descriptor = OwnedDescriptor(closer, *opened);
  return result && !opened ? Fail(ToLookupStatus(opened.error())) : result;
}

}  // namespace

Status VerifyName(FileSystem& file_system, const Location& location, Coherence coherence) {
  const auto current =
      file_system.GetMetadataAt(*location.parent.descriptor, GetNameInParent(location), coherence);
  if (!current) return ToLookupStatus(current.error());
  return IsSameKind(*current, *location.metadata) ? Status::kSuccess : Status::kRetry;
}

Result<CheckResult> CheckFile(FileSystem& file_system, const Location& location, Descriptor file,
                              Checks checks) {
  SystemResult<FileMetadata> metadata;
  SystemResult<FileMetadata> entry = *location.metadata;
  bool has_same_descriptor = true;
  bool has_same_posix_acl = true;
  enum Call : std::uint8_t { kMetadata, kName, kDescriptor, kPosixAcl };
  absl::InlinedVector<Call, 4> calls{kMetadata};
  if (checks.name) calls.push_back(kName);
  if (checks.descriptor) calls.push_back(kDescriptor);
  if (checks.posix_acl) calls.push_back(kPosixAcl);
  file_system.RunConcurrently(calls.size(), [&](FileSystem& own, std::size_t index) {
    switch (calls[index]) {
      case kMetadata:
        metadata = own.GetMetadata(file);
        break;
      case kName:
        entry = own.GetMetadataAt(*location.parent.descriptor, GetNameInParent(location),
                                  Coherence::kSkipped);
        break;
      case kDescriptor:
        has_same_descriptor =
            HasSameDescriptor(own, file, *location.metadata, location.permissions.value());
        break;
      case kPosixAcl:
        has_same_posix_acl =
            HasSamePosixPermissions(own, file, *location.metadata, location.permissions.value());
        break;
    }
  });
  if (!metadata || !entry) return Fail(ToLookupStatus(metadata ? entry.error() : metadata.error()));
  // A removed file can have left its inode number to the entry's.
  if (!IsSameKind(*metadata, *location.metadata) || entry->inode != metadata->inode ||
      (checks.name && metadata->link_count == 0)) {
    return Fail(Status::kRetry);
  }
  return CheckResult{*metadata, has_same_descriptor && has_same_posix_acl};
}

Result<CheckResult> OpenAndCheckFile(FileSystem& file_system, DescriptorCloser& closer,
                                     const Tree& tree, OpenMode mode, Checks checks,
                                     Location& location) {
  if (AccessesData(mode) && location.lookup_descriptor.IsOpen()) {
    return ReopenAndCheckFile(file_system, closer, tree, mode, checks, *location.lookup_descriptor,
                              location);
  }
  checks.name = false;
  const Descriptor parent = *location.parent.descriptor;
  // FUSE needs a request for the lookup and another for the open, which the check can overlap.
  if (AccessesData(mode) && tree.root->is_on_fuse) {
    const auto found = file_system.OpenFile(parent, GetNameInParent(location), OpenMode::kPath);
    if (!found) return Fail(ToLookupStatus(found.error()));
    return ReopenAndCheckFile(file_system, closer, tree, mode, checks,
                              *ScopedDescriptor(file_system, *found), location);
  }
  const auto opened =
      OpenAsUser(file_system, tree, mode, location, parent, GetNameInParent(location));
  // A refusal can concern a file that has taken the name.
  if (!opened && VerifyName(file_system, location) == Status::kRetry) return Fail(Status::kRetry);
  if (!opened) return Fail(ToLookupStatus(opened.error()));
  location.descriptor = OwnedDescriptor(closer, *opened);
  return CheckFile(file_system, location, *opened, checks);
}

// Each change of the permissions or attributes advances the change time, except on storage whose
// hosts set that time by their own clocks, and unless a rename overlaps it. Checks covers both for
// the access check.
bool ConfirmsAttributes(const CheckResult& result, const Location& location) {
  const FileMetadata& current = result.metadata;
  const FileMetadata& earlier = *location.metadata;
  return result.has_same_permissions && current.change_time == earlier.change_time &&
         current.mode == earlier.mode && current.uid == earlier.uid && current.gid == earlier.gid;
}

Status RereadFile(FileSystem& file_system, KeySet expected_keys, Location& location) {
  const auto file = ExtendedAttributes::Prefetch(file_system, *location.descriptor, expected_keys);
  auto permissions = file.and_then(ReadPermissions);
  if (!permissions) return ToLookupStatus(permissions.error());
  const auto attributes = ReadStoredAttributes(*file);
  if (!attributes) return ToLookupStatus(attributes.error());
  if (!IsSameKind(file->GetMetadata(), *location.metadata)) return Status::kRetry;
  location.metadata = file->GetMetadata();
  location.permissions = *std::move(permissions);
  location.has_unchecked_permissions = false;
  location.attributes = *attributes;
  return Status::kSuccess;
}

}  // namespace godwit::files
