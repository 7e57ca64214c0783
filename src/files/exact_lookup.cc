#include "files/exact_lookup.h"

#include "files/access_rules.h"
#include "files/share_roots.h"

namespace godwit::files {
namespace {

using std::errc;
using Outcome = ExactLookup::Outcome;

// For a descriptor, no_such_file_or_directory does not show that its name is absent now.
errc MapRemovalError(errc error) { return IsRemovalError(error) ? kStaleFileError : error; }

SystemResult<FileMetadata> ReadMetadata(FileSystem& file_system, Descriptor file) {
  return file_system.GetMetadata(file).map_error(MapRemovalError);
}

SystemResult<Outcome> ToOutcome(errc error, std::string_view path) {
  if (error == errc::too_many_symbolic_link_levels) return Outcome::kSymbolicLink;
  // The escaped form of a stored name can be too long for the storage.
  const bool is_absent = error == errc::no_such_file_or_directory ||
                         (error == errc::filename_too_long && path.size() > kMaxNameSize);
  if (is_absent) return Outcome::kAbsent;
  return Fail(error);
}

struct OpenedDirectory {
  ScopedDescriptor descriptor;
  FileMetadata metadata;
};

SystemResult<OpenedDirectory> OpenDirectory(FileSystem& file_system, Descriptor base,
                                            std::string_view path) {
  const auto opened = file_system.OpenFile(base, std::string(path), OpenMode::kPath);
  if (!opened) return Fail(opened.error());
  ScopedDescriptor descriptor(file_system, *opened);
  const auto metadata = ReadMetadata(file_system, *descriptor);
  if (!metadata) return Fail(metadata.error());
  if (metadata->type == FileType::kSymbolicLink) return Fail(errc::too_many_symbolic_link_levels);
  if (!IsDirectory(*metadata)) return Fail(errc::not_a_directory);
  return OpenedDirectory{std::move(descriptor), *metadata};
}

}  // namespace

ExactLookup::ExactLookup(DescriptorCloser& closer, const Tree& tree, std::string_view path,
                         Options options, Directory start, std::size_t start_size)
    : closer_(closer),
      tree_(tree),
      path_(path),
      options_(options),
      start_(std::move(start)),
      parent_size_(start_.descriptor.IsOpen() ? start_size : 0) {
  location_.parent.file_system_id = tree.options.file_system_id;
  location_.is_root = path.empty();
}

SystemResult<Outcome> ExactLookup::RunJob(FileSystem& file_system) {
  const std::string& root_path = tree_.root->path;
  if (root_path.size() + path_.size() > kMaxPathSize) return Fail(errc::filename_too_long);
  // The kernel cannot tell the users of an unprivileged daemon apart, nor a guest from
  // Authenticated Users.
  checks_traversal_ = options_.uses_daemon_credentials || file_system.GetUserId() != 0 ||
                      tree_.token->GetOptions().is_guest;
  if (!options_.uses_daemon_credentials) file_system.SetCredentials(tree_.options.credentials);
  auto outcome = OpenParent(file_system);
  if (!outcome) return outcome;
  if (!IsServed(location_.parent.metadata)) return Fail(errc::permission_denied);

  const std::string name(location_.is_root ? "." : GetName());
  const std::string_view path = path_.substr(0, parent_size_ + 1 + name.size());
  location_.path.reserve(root_path.size() + path.size());
  location_.path.append(root_path).append(path);
  if (*outcome == Outcome::kFound) outcome = OpenLastName(file_system, name);
  if (!outcome) return outcome;
  if (outcome != Outcome::kSymbolicLink) {
    if (!IsAtLastName()) return outcome;
    return ReadEntryPermissions(file_system, name)
        .and_then([&] { return ReadParentPermissions(file_system); })
        .map_error(MapRemovalError)
        .map([&] { return *outcome; });
  }

  auto target = file_system.ReadSymbolicLink(*location_.parent.descriptor, name);
  if (!target) {
    const bool is_race = IsRemovalError(target.error()) || target.error() == errc::invalid_argument;
    return Fail(is_race ? kStaleFileError : target.error());
  }
  link_target_ = *std::move(target);
  return outcome;
}

std::string_view ExactLookup::GetName() const {
  const std::string_view rest = path_.substr(parent_size_ + 1);
  return rest.substr(0, rest.find('/'));
}

SystemResult<Outcome> ExactLookup::OpenParent(FileSystem& file_system) {
  const bool starts_at_root = !start_.descriptor.IsOpen();
  if (starts_at_root) start_.descriptor = tree_.root->descriptor.Borrow();
  if (starts_at_root && checks_traversal_) {
    const auto metadata = ReadMetadata(file_system, *start_.descriptor);
    if (!metadata) return Fail(metadata.error());
    start_.metadata = *metadata;
  }
  if (checks_traversal_ && !location_.is_root) {
    const auto checked = CheckTraversal(file_system, *start_.descriptor, start_.metadata);
    if (!checked) return Fail(checked.error());
  }
  std::optional<OpenedDirectory> deepest;
  Outcome outcome = Outcome::kFound;
  // The first call opens all remaining directories. If it fails, each later one opens the next.
  for (bool is_first_call = !checks_traversal_; !IsAtLastName(); is_first_call = false) {
    const std::string_view step =
        is_first_call ? GetParentPath(path_).substr(parent_size_ + 1) : GetName();
    auto child =
        OpenDirectory(file_system, deepest ? *deepest->descriptor : *start_.descriptor, step);
    if (child && checks_traversal_) {
      if (IsIncomplete(child->metadata)) {
        const std::uint64_t inode = (deepest ? deepest->metadata : start_.metadata).inode;
        incomplete_directory_key_ = records::MakeNameKey(tree_.options.file_system_id, inode,
                                                         locking::NameHash{HashName(step, inode)});
      }
      const auto checked = CheckTraversal(file_system, *child->descriptor, child->metadata);
      if (!checked) return Fail(checked.error());
    }
    if (child) {
      deepest.emplace(*std::move(child));
      parent_size_ += 1 + step.size();
    } else if (const auto failure = ToOutcome(child.error(), step); !failure) {
      return failure;
    } else if (step == GetName()) {
      outcome = *failure;
      break;
    }
  }

  Directory& parent = location_.parent;
  if (deepest) {
    parent.descriptor = OwnedDescriptor(closer_, deepest->descriptor.Release());
    parent.metadata = deepest->metadata;
    return outcome;
  }
  parent.descriptor = std::move(start_.descriptor);
  const auto metadata = starts_at_root && !checks_traversal_
                            ? ReadMetadata(file_system, *parent.descriptor)
                            : start_.metadata;
  if (!metadata) return Fail(metadata.error());
  parent.metadata = *metadata;
  return outcome;
}

SystemResult<Outcome> ExactLookup::OpenLastName(FileSystem& file_system, const std::string& name) {
  const auto metadata = OpenEntry(file_system, name);
  if (!metadata) {
    const auto outcome = ToOutcome(metadata.error(), name);
    const bool is_refused = outcome == Outcome::kSymbolicLink && !options_.follows_last_link;
    return is_refused ? Fail(errc::permission_denied) : outcome;
  }
  if (metadata->type == FileType::kSymbolicLink && options_.follows_last_link) {
    return Outcome::kSymbolicLink;
  }
  if (!IsServed(*metadata)) return Fail(errc::permission_denied);
  location_.metadata = *metadata;
  return Outcome::kFound;
}

SystemResult<FileMetadata> ExactLookup::OpenEntry(FileSystem& file_system,
                                                  const std::string& name) {
  const Descriptor parent = *location_.parent.descriptor;
  if (!options_.mode && !(options_.needs_permissions && tree_.root->is_on_fuse))
    return file_system.GetMetadataAt(parent, name);
  auto opened = file_system.OpenFile(parent, name, options_.mode.value_or(OpenMode::kPath),
                                     tree_.root->io_mode);
  if (!opened && opened.error() == errc::is_a_directory) {
    opened = file_system.OpenFile(parent, name, OpenMode::kRead);
  }
  if (!opened) return Fail(opened.error());
  location_.descriptor = OwnedDescriptor(closer_, *opened);
  return ReadMetadata(file_system, *opened);
}

SystemResult<> ExactLookup::CheckTraversal(FileSystem& file_system, Descriptor directory,
                                           const FileMetadata& metadata) {
  const auto permissions =
      ExtendedAttributes::List(file_system, directory, "", metadata).and_then(ReadPermissions);
  if (!permissions) return Fail(MapRemovalError(permissions.error()));
  has_met_descriptor_ |= permissions->is_stored;
  if (CanTraverse(tree_, *permissions)) return {};
  return Fail(errc::permission_denied);
}

SystemResult<> ExactLookup::ReadEntryPermissions(FileSystem& file_system, const std::string& name) {
  if (!options_.needs_permissions || !location_.metadata) return {};
  file_system.SetCredentials(std::nullopt);
  const auto file =
      location_.descriptor.IsOpen()
          ? ExtendedAttributes::List(file_system, *location_.descriptor, "", *location_.metadata)
          : ExtendedAttributes::List(file_system, *location_.parent.descriptor, name,
                                     *location_.metadata);
  auto permissions = file.and_then(ReadPermissions);
  if (!permissions) return Fail(permissions.error());
  has_met_descriptor_ |= permissions->is_stored || IsIncomplete(*location_.metadata);
  location_.permissions = *std::move(permissions);
  return ReadStoredAttributes(*file).map(
      [&](const StoredAttributes& attributes) { location_.attributes = attributes; });
}

SystemResult<> ExactLookup::ReadParentPermissions(FileSystem& file_system) {
  const bool is_hidden =
      location_.permissions &&
      !HasAny(GetOwnAccess(tree_, *location_.permissions), AccessMask::kReadAttributes);
  if (!options_.needs_parent_permissions && !is_hidden) return {};
  Directory& parent = location_.parent;
  file_system.SetCredentials(std::nullopt);
  auto permissions = ExtendedAttributes::List(file_system, *parent.descriptor, "", parent.metadata)
                         .and_then(ReadPermissions);
  if (!permissions) return Fail(permissions.error());
  parent.permissions = *std::move(permissions);
  if (parent.permissions->is_stored || OwnsFilesOfRoot(tree_)) return {};
  // The storage can have ACLs of its own kind, as NFS has.
  file_system.SetCredentials(tree_.options.credentials);
  const auto writable = file_system.CheckWriteAccess(*parent.descriptor);
  parent.is_write_refused = ToStatus(writable) == Status::kAccessDenied;
  return parent.is_write_refused ? SystemResult<>() : writable;
}

// Another mounted file system has its own inode numbers, which would collide in record keys.
bool ExactLookup::IsServed(const FileMetadata& file) const {
  if (IsDirectory(file)) return tree_.root->HasDevice(file.device);
  // On overlayfs, a file that is no mount point can have another device too.
  if (file.is_mount_point && !tree_.root->HasDevice(file.device)) return false;
  return file.type == FileType::kRegular || !AccessesData(options_.mode);
}

}  // namespace godwit::files
