#pragma once

// Directories that the server creates for a user, who needs no right to their parents.

#include <absl/functional/function_ref.h>

#include "files/file_service.h"

namespace godwit::sessions {

// Returns a copy of `tree` in which no permission and no option of the share restricts its user.
files::TreePointer MakePrivilegedTree(const files::Tree& tree);

// Gives the user of `tree` all rights to a directory and its content, except to delete the former.
// Nobody else reaches a file below it, whatever that file's own permissions are.
access::DescriptorUpdate MakePrivateDescriptor(const files::Tree& tree);

// Succeeds also if something has that name. `descriptor` can be null. Storage without extended
// attributes gets a mode for a private one, and ignores any other.
Task<Status> CreateDirectoryIfAbsent(files::FileService& files, const files::Tree& tree,
                                     std::string_view path,
                                     const access::DescriptorUpdate* descriptor);

// Creates the directory at `path` with `descriptor` unless it exists. Fails with kAccessDenied
// unless an existing one `is_acceptable`.
Task<Status> PrepareDirectory(
    files::FileService& files, const files::Tree& privileged_tree, std::string_view path,
    const access::DescriptorUpdate& descriptor,
    absl::FunctionRef<bool(const access::SecurityDescriptor&)> is_acceptable);

// Prepares the directory at `tree.options.home_path`. The user must own an existing one, or be
// allowed to add files to it: it can belong to an earlier account of that name. Unless it
// `can_create` one, it fails with kBadNetworkName for an absent one.
Task<Status> PrepareHomeDirectory(files::FileService& files, const files::Tree& tree,
                                  bool can_create);

}  // namespace godwit::sessions
