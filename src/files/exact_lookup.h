#pragma once

#include <string>
#include <string_view>

#include "files/location.h"
#include "files/tree.h"

namespace godwit::files {

// One storage job that follows a path exactly as it is spelled, as far as the tree's user may. It
// stops at the last name, or at an earlier one that is absent or a symbolic link.
class ExactLookup {
 public:
  enum class Outcome : std::uint8_t { kFound, kAbsent, kSymbolicLink };

  // See ResolveOptions.
  struct Options {
    std::optional<OpenMode> mode;
    bool needs_permissions = false;
    bool needs_parent_permissions = false;
    bool follows_last_link = true;
    bool uses_daemon_credentials = false;  // The lookup then checks each directory itself.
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

  // Returns true if a file on the way has a stored descriptor, or is about to get one.
  bool HasMetDescriptor() const { return has_met_descriptor_; }
  // Returns the key of the name lock of a directory on the way that is being created.
  std::optional<records::RecordKey> GetIncompleteDirectoryKey() const {
    return incomplete_directory_key_;
  }

 private:
  // Sets `location_.parent` to the deepest directory that exists. Returns the outcome of the name
  // that follows it, or kFound if that is the last one.
  SystemResult<Outcome> OpenParent(FileSystem& file_system);
  SystemResult<Outcome> OpenLastName(FileSystem& file_system, const std::string& name);
  SystemResult<FileMetadata> OpenEntry(FileSystem& file_system, const std::string& name);
  SystemResult<> CheckTraversal(FileSystem& file_system, Descriptor directory,
                                const FileMetadata& metadata);
  SystemResult<> ReadEntryPermissions(FileSystem& file_system, const std::string& name);
  SystemResult<> ReadParentPermissions(FileSystem& file_system);
  bool IsServed(const FileMetadata& file) const;

  DescriptorCloser& closer_;
  const Tree& tree_;
  std::string_view path_;
  Options options_;
  Directory start_;
  std::size_t parent_size_;
  Location location_;
  std::string link_target_;
  std::optional<records::RecordKey> incomplete_directory_key_;
  bool checks_traversal_ = false;
  bool has_met_descriptor_ = false;
};

}  // namespace godwit::files
