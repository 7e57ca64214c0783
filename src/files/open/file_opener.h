#pragma once

#include "base/function.h"
#include "base/task.h"
#include "effects/environment.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DescriptorBudget;
class DescriptorCache;
class DirectoryCompleter;
class ExistingFileOpener;
class HandleCloser;
class HandleTable;
class NestedVolumes;
class PathResolver;
class RecoveryGate;
class RenameBarriers;
struct RetryConditions;
struct OpenAttempt;

// Requires: the entry is absent. If the disposition can create it, its name is locked exclusively.
using CreateFunction = Function<Task<Result<OpenResult>>(OpenAttempt&)>;

// Opens or creates a file or directory: finds the entry, and repeats attempts that lose a race.
class FileOpener {
 public:
  FileOpener(Environment environment, records::LockService& locks, RecoveryGate& gate,
             DescriptorBudget& budget, HandleTable& handles, PathResolver& resolver,
             NestedVolumes& volumes, DescriptorCache& descriptors, RenameBarriers& barriers,
             const RetryConditions& retries, HandleCloser& handle_closer,
             DirectoryCompleter& directory_completer, ExistingFileOpener& existing_files,
             CreateFunction create_file)
      : environment_(environment),
        locks_(locks),
        gate_(gate),
        budget_(budget),
        handles_(handles),
        resolver_(resolver),
        volumes_(volumes),
        descriptors_(descriptors),
        barriers_(barriers),
        retries_(retries),
        handle_closer_(handle_closer),
        directory_completer_(directory_completer),
        existing_files_(existing_files),
        create_file_(std::move(create_file)) {}

  // See FileService::Open. Ignores the stream and the version that `options` name.
  Task<Result<OpenResult>> Open(const Tree& tree, std::string_view path, OpenOptions options);

 private:
  class NameStep;

  Task<Result<OpenResult>> RunAttempt(OpenAttempt& attempt, const std::string& path,
                                      AccessMask access_limit);

  Environment environment_;
  records::LockService& locks_;
  RecoveryGate& gate_;
  DescriptorBudget& budget_;
  HandleTable& handles_;
  PathResolver& resolver_;
  NestedVolumes& volumes_;
  DescriptorCache& descriptors_;
  RenameBarriers& barriers_;
  const RetryConditions& retries_;
  HandleCloser& handle_closer_;
  DirectoryCompleter& directory_completer_;
  ExistingFileOpener& existing_files_;
  CreateFunction create_file_;
};

}  // namespace godwit::files
