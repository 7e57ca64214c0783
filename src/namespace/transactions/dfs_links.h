#pragma once

#include "file_store/dfs_format.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/name_transaction.h"

namespace godwit::files {

class DirectorySyncer;
class PathPinner;

// Creates and finds DFS links. FileService documents the methods of the same names.
class DfsLinks {
 public:
  struct Services {
    const NameTransaction::Services& transactions;
    const RetryConditions& retries;
    PathPinner& pinner;
    DirectorySyncer& directory_syncer;
  };

  explicit DfsLinks(Services services) : services_(services) {}

  Task<Status> CreateDfsLink(const Tree& tree, DfsLink link);
  Task<Result<DfsLink>> FindDfsLink(const Tree& tree, std::string_view path);

 private:
  Task<Status> TryCreateLink(const Tree& tree, const DfsLink& link, AttemptSequence& attempts);

  Services services_;
};

}  // namespace godwit::files
