#pragma once

#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/name_transaction.h"

namespace godwit::intent_log {
class IntentLog;
}  // namespace godwit::intent_log

namespace godwit::files {

class AttributeJobs;
class DescriptorCache;
class DirectoryRenameLocks;
class DirectorySyncer;
class FileAttributes;
class HandleCloser;
class HandleSyncer;
class HandleTable;
class HiddenLinkSweeper;
class LinkDeleter;
class LinkRemover;
class LostWrites;
class ModificationClaims;
class NameRecovery;
class NamingJobRunner;
class NestedVolumes;
class PathPinner;
struct ResolvedPaths;
class StreamDeleter;
class TunnelCache;

// Gives an open file a new name. FileService documents the methods of the same names.
class LinkRenamer {
 public:
  struct Services {
    Environment environment;
    const NameTransaction::Services& transactions;
    const RetryConditions& retries;
    PathPinner& pinner;
    DirectoryRenameLocks& directory_locks;
    DescriptorBudget& budget;
    DescriptorCloser& closer;
    HandleTable& handles;
    NestedVolumes& volumes;
    LostWrites& lost_writes;
    DescriptorCache& descriptors;
    ModificationClaims& modifications;
    DirectorySyncer& directory_syncer;
    HandleSyncer& syncer;
    AttributeJobs& attribute_jobs;
    FileAttributes& attributes;
    StreamDeleter& stream_deleter;
    LinkDeleter& deleter;
    LinkRemover& remover;
    HandleCloser& handle_closer;
    NamingJobRunner& jobs;
    HiddenLinkSweeper& sweeper;
    NameRecovery& name_recovery;
    TunnelCache& tunnels;
    intent_log::IntentLog& intent_log;
  };

  explicit LinkRenamer(Services services) : services_(services) {}

  Task<Status> Rename(Handle& handle, std::string_view new_path, bool can_replace,
                      const Tree* caller, ResolvedPaths* resolved);
  Task<Status> PublishFile(Handle& handle, std::string_view new_path, bool can_replace,
                           const Tree* caller, ResolvedPaths* resolved);
  Task<Status> CreateHardLink(Handle& handle, std::string_view new_path, bool can_replace,
                              const Tree* caller, ResolvedPaths* resolved);

 private:
  struct Request;
  class Attempt;

  Task<Status> AddName(Handle& handle, Request request);

  Services services_;
};

}  // namespace godwit::files
