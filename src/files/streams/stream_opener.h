#pragma once

#include "base/task.h"
#include "files/handles/handle.h"

namespace godwit::files {

class AbandonedHandles;
class AttributeJobs;
class ChangeReporter;
class DescriptorCache;
class FileOpener;
class HandleCloser;
class HandleTable;
class LinkRemover;
struct RetryConditions;

// Opens a named stream, after its file.
class StreamOpener {
 public:
  StreamOpener(records::LockService& locks, HandleTable& handles, AbandonedHandles& abandoned,
               DescriptorCache& descriptors, const RetryConditions& retries, LinkRemover& remover,
               ChangeReporter& reporter, AttributeJobs& attribute_jobs, HandleCloser& handle_closer,
               FileOpener& opener)
      : locks_(locks),
        handles_(handles),
        abandoned_(abandoned),
        descriptors_(descriptors),
        retries_(retries),
        remover_(remover),
        reporter_(reporter),
        attribute_jobs_(attribute_jobs),
        handle_closer_(handle_closer),
        opener_(opener) {}

  // Requires: options.stream_name is not empty.
  Task<Result<OpenResult>> OpenStream(const Tree& tree, std::string_view path, OpenOptions options);

 private:
  class Attempt;

  Task<Result<OpenResult>> OpenStreamOfFile(const OpenResult& file, OpenOptions options);

  records::LockService& locks_;
  HandleTable& handles_;
  AbandonedHandles& abandoned_;
  DescriptorCache& descriptors_;
  const RetryConditions& retries_;
  LinkRemover& remover_;
  ChangeReporter& reporter_;
  AttributeJobs& attribute_jobs_;
  HandleCloser& handle_closer_;
  FileOpener& opener_;
};

}  // namespace godwit::files
