#pragma once

#include <span>
#include <string>
#include <vector>

#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"
#include "namespace/resolution/name_lookup.h"

namespace godwit::files {

struct Context;

// Reads one page of a directory from its record, and from the storage what the record lacks.
class DirectoryLister {
 public:
  DirectoryLister(Context& context, const Tree& tree, const Directory& directory,
                  ListOptions options)
      : context_(context), tree_(tree), directory_(directory), options_(options) {}

  // Fails with kRetry if the directory has been renamed or removed.
  Task<Result<ListPage>> ReadPage();

 private:
  // The entries that have one folded name.
  using Equivalents = std::vector<StoredEntry>;

  Task<Status> ListMatchingNames();
  Task<Result<std::vector<Equivalents>>> CompleteEntries(names::Answer& answer);
  Task<Result<Equivalents>> LookUpName(const std::string& name);
  bool HidesEntries() const;
  // Applies access-based enumeration. A symbolic link is as visible as its target.
  Task<Status> RemoveHiddenEntries(std::span<Equivalents> groups);
  Task<Result<Location>> ResolveLink(const std::string& name);
  // Returns false if the page has no room for all of them.
  bool AddEntries(Equivalents& entries);
  Task<Status> FollowSymbolicLinks();

  Context& context_;
  const Tree& tree_;
  const Directory& directory_;
  ListOptions options_;
  ListPage page_;
  std::size_t hidden_count_ = 0;
  std::vector<std::pair<std::size_t, std::string>> links_;  // Indexes in the page, and names.
};

}  // namespace godwit::files
