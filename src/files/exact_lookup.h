#pragma once

#include <string>
#include <string_view>

#include "files/location.h"
#include "files/tree.h"

namespace godwit::files {

// One storage job that follows a path exactly as it is spelled, with the tree's credentials. It
// stops at the last name, or at an earlier one that is absent or a symbolic link.
class ExactLookup {
 public:
  enum class Outcome : std::uint8_t { kFound, kAbsent, kSymbolicLink };

  // These apply to the last name; see ResolveOptions.
  struct Options {
    std::optional<OpenMode> mode;
    bool needs_permissions = false;
    bool follows_last_link = true;
  };

  // `path` is relative to the tree's root. If `start` is open, it is the directory at the first
  // `start_size` bytes of `path`, and the lookup continues there.
  ExactLookup(DescriptorCloser& closer, const Tree& tree, std::string_view path, Options options,
              Directory start, std::size_t start_size);

  // Fails with kStaleFileError if a file was removed or replaced between two of its calls.
  SystemResult<Outcome> RunJob(FileSystem& file_system);

  // These describe the name at which the lookup stopped.
  Location& GetLocation() { return location_; }
  std::size_t GetParentSize() const { return parent_size_; }
  std::string_view GetName() const;
  bool IsAtLastName() const { return parent_size_ == GetParentPath(path_).size(); }
  const std::string& GetLinkTarget() const { return link_target_; }

 private:
  // Sets `location_.parent` to the deepest directory that exists. Returns the outcome of the name
  // that follows it, or kFound if that is the last one.
  SystemResult<Outcome> OpenParent(FileSystem& file_system);
  SystemResult<Outcome> OpenLastName(FileSystem& file_system, const std::string& name);
  SystemResult<FileMetadata> OpenEntry(FileSystem& file_system, const std::string& name);
  SystemResult<> ReadPermissions(FileSystem& file_system);
  bool IsServed(const FileMetadata& file) const;

  DescriptorCloser& closer_;
  const Tree& tree_;
  std::string_view path_;
  Options options_;
  Directory start_;
  std::size_t parent_size_;
  Location location_;
  std::string link_target_;
};

}  // namespace godwit::files
