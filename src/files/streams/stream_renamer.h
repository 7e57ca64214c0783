#pragma once

#include <string_view>

#include "base/task.h"
#include "files/handles/handle.h"

namespace godwit::files {

class AttributeJobs;
class ChangeReporter;
class DescriptorCache;
class HandleSyncer;
class HandleTable;
class LinkRemover;
class ReplacedFiles;

// Gives a named stream another name within its file. Each name has its own record, so the stream
// must have no other handle and no lock. Its lease ends.
class StreamRenamer {
 public:
  StreamRenamer(records::LockService& locks, HandleTable& handles, DescriptorCache& descriptors,
                LinkRemover& remover, ChangeReporter& reporter, HandleSyncer& syncer,
                AttributeJobs& attribute_jobs, ReplacedFiles& replaced_files)
      : locks_(locks),
        handles_(handles),
        descriptors_(descriptors),
        remover_(remover),
        reporter_(reporter),
        syncer_(syncer),
        attribute_jobs_(attribute_jobs),
        replaced_files_(replaced_files) {}

  // `new_path` is ":NAME" or ":NAME:$DATA".
  // `tree` has the access that the user has now.
  Task<Status> RenameStream(const Tree& tree, Handle& handle, std::string_view new_path,
                            bool can_replace);

 private:
  Task<Status> BreakLeases(Handle& handle, const records::RecordKey& target);
  // These require the attribute lock, which excludes other opens and changes of the file's streams.
  Task<Status> MoveStream(Handle& handle, std::string new_name, bool can_replace);
  Task<Status> MoveData(Handle& handle, const std::string& new_name,
                        const std::optional<std::string>& replaced_name);

  records::LockService& locks_;
  HandleTable& handles_;
  DescriptorCache& descriptors_;
  LinkRemover& remover_;
  ChangeReporter& reporter_;
  HandleSyncer& syncer_;
  AttributeJobs& attribute_jobs_;
  ReplacedFiles& replaced_files_;
};

}  // namespace godwit::files
