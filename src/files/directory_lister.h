#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/location.h"
#include "files/name_list.h"
#include "files/tree.h"
#include "files/types.h"

namespace godwit::files {

struct Context;

// Reads one page of a listing. Pages are ordered and continued by folded name, so a rename that
// changes only the case of a name does not move its file to another page.
class DirectoryLister {
 public:
  // `path` is that of `directory`, and absolute.
  // Requires: a permit for Location::kDescriptorCount descriptors.
  DirectoryLister(Context& context, const Tree& tree, const Directory& directory,
                  std::string_view path)
      : context_(context), tree_(tree), directory_(directory), path_(path) {}

  // Fails with kRetry if the directory has been removed.
  Task<Result<ListPage>> ReadPage(ListOptions options);

 private:
  struct StoredEntry {
    std::string name;
    std::optional<FileInfo> info;  // Absent if the name is.
    bool is_symbolic_link = false;
    bool has_earlier_spelling = false;
    bool has_later_spelling = false;
  };

  Task<Result<std::shared_ptr<const NameList>>> GetCandidateNames(std::string_view pattern,
                                                                  bool can_be_outdated);
  Task<SystemResult<>> ReadEntriesConcurrently(std::span<StoredEntry> entries);
  // These three run inside a Storage job. The first advances `index`.
  static std::vector<StoredEntry> SelectEntries(const NameList& names, std::string_view pattern,
                                                std::size_t max_count, std::size_t& index);
  SystemResult<> ReadEntries(FileSystem& file_system, std::span<StoredEntry> entries);
  SystemResult<> ReadEntry(FileSystem& file_system, StoredEntry& entry);
  Task<Status> CompleteEntries(std::vector<StoredEntry>& entries);
  Task<Status> FindOtherSpelling(StoredEntry& entry);
  Task<Status> FollowSymbolicLink(StoredEntry& entry);

  Context& context_;
  const Tree& tree_;
  const Directory& directory_;
  std::string_view path_;
};

}  // namespace godwit::files
