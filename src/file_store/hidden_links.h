#pragma once

// Hard links that no client can reach, in one directory below a share's root. That directory
// belongs to the daemon, and exists only while it has a link. The functions run inside a Storage
// job, with the daemon's credentials, and take absolute paths.

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "file_store/entry_jobs.h"

namespace godwit::files {

// `tag` distinguishes the hidden links of one file.
std::string GetHiddenLinkPath(const Tree& tree, FileIdentity file, std::string_view tag);

// Such a link exists while the stream is delete-pending, if its file has several hard links.
std::string GetStreamLinkPath(std::string_view root_path, records::RecordKey stream_key);
// The reverse. Returns nullopt for a hidden link of another kind.
std::optional<records::RecordKey> FindStreamKey(const Location& link);

// Links `source`, which refers to `file`, at `path` in `tree`. Returns the hidden directory.
SystemResult<ScopedDescriptor> CreateHiddenLink(FileSystem& file_system, const Tree& tree,
                                                const EntryName& source, FileIdentity file,
                                                std::string_view path);

// These succeed if the hidden link is absent. The first links its file at `target` too.
SystemResult<> CopyHiddenLink(FileSystem& file_system, std::string_view path,
                              const EntryName& target, FileIdentity file);
SystemResult<> RemoveHiddenLink(FileSystem& file_system, std::string_view path, FileIdentity file);

// Returns true if all links of `file` are hidden ones of the shares at `root_paths`.
SystemResult<bool> HasOnlyHiddenLinks(FileSystem& file_system,
                                      const std::set<std::string>& root_paths, FileIdentity file);

// Returns the links with their paths and metadata, and without descriptors.
SystemResult<std::vector<Location>> ListHiddenLinks(FileSystem& file_system, const Tree& tree);

}  // namespace godwit::files
