#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "file_store/location.h"
#include "files/handles/handle.h"

namespace godwit::files {

struct ResolvedPaths;
class AttributeJobs;
class ChangeReporter;
class DescriptorCache;
class EntryLock;
class EntryLocks;
class FileOpener;
class HandleCloser;
class HandleTable;
class LinkLocator;
class LostWrites;
class ModificationClaims;
class MoveCounter;
class NestedVolumes;
class PathResolver;
struct MoveCounts;
struct ResolveOptions;

// Reads and sets security descriptors. FileService documents the methods of the same names.
class SecurityDescriptors {
 public:
  SecurityDescriptors(Storage& storage, records::LockService& locks, HandleTable& handles,
                      EntryLocks& entry_locks, PathResolver& resolver, NestedVolumes& volumes,
                      LinkLocator& locator, LostWrites& lost_writes, DescriptorCache& descriptors,
                      ModificationClaims& modifications, MoveCounter& moves,
                      ChangeReporter& reporter, AttributeJobs& attribute_jobs,
                      HandleCloser& handle_closer, FileOpener& opener)
      : storage_(storage),
        locks_(locks),
        handles_(handles),
        entry_locks_(entry_locks),
        resolver_(resolver),
        volumes_(volumes),
        locator_(locator),
        lost_writes_(lost_writes),
        descriptors_(descriptors),
        modifications_(modifications),
        moves_(moves),
        reporter_(reporter),
        attribute_jobs_(attribute_jobs),
        handle_closer_(handle_closer),
        opener_(opener) {}

  Task<Result<access::DescriptorPointer>> QueryDescriptor(Handle& handle);
  Task<Status> SetDescriptor(Handle& handle, access::DescriptorUpdate update);

  Task<Result<access::DescriptorPointer>> QueryPathDescriptor(const Tree& tree,
                                                              std::string_view path);
  Task<Status> SetPathDescriptor(const Tree& tree, std::string_view path,
                                 access::DescriptorUpdate update, bool inherits,
                                 std::optional<SessionId> session, ResolvedPaths* resolved);
  Task<Result<MoveCounts>> CountMoves(const Tree& tree, std::string_view path);

 private:
  Task<Result<Location>> ReadPathPermissions(const Tree& tree, std::string_view path,
                                             ResolveOptions options);
  Task<Status> InheritAcrossMount(const Tree& tree, std::string_view path, const Tree& nested_tree,
                                  access::DescriptorUpdate& update);
  Task<Result<Location>> FindLinkName(const Handle& handle);
  Task<Result<EntryLock>> LockLinkName(const Handle& handle);
  Task<Status> WaitForCreations(const Handle& directory);

  Storage& storage_;
  records::LockService& locks_;
  HandleTable& handles_;
  EntryLocks& entry_locks_;
  PathResolver& resolver_;
  NestedVolumes& volumes_;
  LinkLocator& locator_;
  LostWrites& lost_writes_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
  MoveCounter& moves_;
  ChangeReporter& reporter_;
  AttributeJobs& attribute_jobs_;
  HandleCloser& handle_closer_;
  FileOpener& opener_;
};

}  // namespace godwit::files
