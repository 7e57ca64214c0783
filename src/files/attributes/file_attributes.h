#pragma once

#include <span>

#include "base/task.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class AttributeJobs;
class ChangeReporter;
class DataCache;
class DescriptorCache;
class HandleTable;
class LinkLocator;
class ModificationClaims;
class NestedVolumes;
class PathResolver;
class StreamData;

// Reads and sets a file's metadata, except its permissions. FileService documents the methods of
// the same names.
class FileAttributes {
 public:
  FileAttributes(Storage& storage, records::LockService& locks, HandleTable& handles,
                 PathResolver& resolver, NestedVolumes& volumes, LinkLocator& locator,
                 DescriptorCache& descriptors, ModificationClaims& modifications,
                 ChangeReporter& reporter, AttributeJobs& attribute_jobs, StreamData& streams,
                 DataCache& data_cache)
      : storage_(storage),
        locks_(locks),
        handles_(handles),
        resolver_(resolver),
        volumes_(volumes),
        locator_(locator),
        descriptors_(descriptors),
        modifications_(modifications),
        reporter_(reporter),
        attribute_jobs_(attribute_jobs),
        streams_(streams),
        data_cache_(data_cache) {}

  HandleInfo GetHandleInfo(const Handle& handle) const;
  Task<Result<FileInfo>> QueryInfo(Handle& handle);
  Task<Result<FileInfo>> QueryFinalInfo(Handle& handle);
  Task<Status> SetAttributes(Handle& handle, AttributeUpdate update);

  Task<Result<std::vector<ClientAttribute>>> QueryClientAttributes(Handle& handle);
  Task<Status> SetClientAttributes(Handle& handle, std::span<const ClientAttribute> attributes);
  Task<Result<bool>> HasExtendedAttributes(const Tree& tree);

  Task<Result<FileInfo>> CheckPathAccess(const Tree& tree, std::string_view path,
                                         AccessMask access);
  Task<Result<std::optional<FileInfo>>> CheckHandleAccess(Handle& handle, const Tree& tree,
                                                          bool is_creator, AccessMask path_access);
  Task<Result<SpaceUsage>> GetSpaceUsage(const Tree& tree);

 private:
  Storage& storage_;
  records::LockService& locks_;
  HandleTable& handles_;
  PathResolver& resolver_;
  NestedVolumes& volumes_;
  LinkLocator& locator_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
  ChangeReporter& reporter_;
  AttributeJobs& attribute_jobs_;
  StreamData& streams_;
  DataCache& data_cache_;
};

}  // namespace godwit::files
