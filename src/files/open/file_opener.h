#pragma once

#include <set>

#include "base/task.h"
#include "effects/environment.h"
#include "files/handles/handle.h"
#include "namespace/transactions/name_transaction.h"

namespace godwit::files {

class DescriptorBudget;
class DescriptorCache;
class DirectoryCompleter;
class ExistingFileOpener;
class FileCreator;
class HandleCloser;
class HandleTable;
class NestedVolumes;
class PathPinner;
class PathResolver;
class RecoveryGate;
struct RetryConditions;
struct OpenAttempt;

// Opens or creates a file or directory: finds the entry, and repeats attempts that lose a race.
class FileOpener {
 public:
  FileOpener(Environment environment, const NameTransaction::Services& transactions,
             RecoveryGate& gate, DescriptorBudget& budget, HandleTable& handles,
             PathResolver& resolver, NestedVolumes& volumes, DescriptorCache& descriptors,
             PathPinner& pinner, const RetryConditions& retries, HandleCloser& handle_closer,
             DirectoryCompleter& directory_completer, ExistingFileOpener& existing_files,
             FileCreator& creator)
      : environment_(environment),
        transactions_(transactions),
        gate_(gate),
        budget_(budget),
        handles_(handles),
        resolver_(resolver),
        volumes_(volumes),
        descriptors_(descriptors),
        pinner_(pinner),
        retries_(retries),
        handle_closer_(handle_closer),
        directory_completer_(directory_completer),
        existing_files_(existing_files),
        creator_(creator) {}

  // See FileService::Open. Ignores the stream and the version that `options` name.
  Task<Result<OpenResult>> Open(const Tree& tree, std::string_view path, OpenOptions options);

 private:
  class NameStep;

  Task<Result<records::ScopedLock>> PinParent(OpenAttempt& attempt);
  Task<Result<OpenResult>> RunAttempt(OpenAttempt& attempt, const std::string& path,
                                      AccessMask access_limit);

  Environment environment_;
  const NameTransaction::Services& transactions_;
  RecoveryGate& gate_;
  DescriptorBudget& budget_;
  HandleTable& handles_;
  PathResolver& resolver_;
  NestedVolumes& volumes_;
  DescriptorCache& descriptors_;
  PathPinner& pinner_;
  const RetryConditions& retries_;
  HandleCloser& handle_closer_;
  DirectoryCompleter& directory_completer_;
  ExistingFileOpener& existing_files_;
  FileCreator& creator_;
  std::multiset<records::RecordKey> created_names_;  // Those whose creation awaits its lock.
};

}  // namespace godwit::files
