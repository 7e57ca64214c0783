#pragma once

#include "base/task.h"
#include "files/handles/handle.h"

namespace godwit::files {

class ActivityProfiler;
class CacheOwners;
class ChangeReporter;
class DataJobs;
class DescriptorCache;
class HandleSyncer;
class HandleTable;
class ReplacedFiles;
class StreamData;
class TransferMonitor;
class WriteOrder;

// Changes the data of files and streams. FileService documents the methods of the same names.
class FileWriter {
 public:
  FileWriter(records::LockService& locks, ActivityProfiler& profiler, HandleTable& handles,
             WriteOrder& write_order, TransferMonitor& transfers, DescriptorCache& descriptors,
             CacheOwners& cache_owners, ChangeReporter& reporter, ReplacedFiles& replaced_files,
             DataJobs& data_jobs, HandleSyncer& syncer, StreamData& streams)
      : locks_(locks),
        profiler_(profiler),
        handles_(handles),
        write_order_(write_order),
        transfers_(transfers),
        descriptors_(descriptors),
        cache_owners_(cache_owners),
        reporter_(reporter),
        replaced_files_(replaced_files),
        data_jobs_(data_jobs),
        syncer_(syncer),
        streams_(streams) {}

  Task<Status> Write(Handle& handle, std::uint64_t offset, std::string_view data);
  Task<Status> ZeroRange(Handle& handle, locking::ByteRange range);
  Task<Status> SetSize(Handle& handle, std::uint64_t size);
  Task<Status> SetAllocationSize(Handle& handle, std::uint64_t size);

 private:
  class DataChange;

  Task<Status> RunStreamChange(Handle& handle, Task<Status> change);
  Task<Status> ChangeSize(Handle& handle, std::uint64_t size, bool can_extend);

  records::LockService& locks_;
  ActivityProfiler& profiler_;
  HandleTable& handles_;
  WriteOrder& write_order_;
  TransferMonitor& transfers_;
  DescriptorCache& descriptors_;
  CacheOwners& cache_owners_;
  ChangeReporter& reporter_;
  ReplacedFiles& replaced_files_;
  DataJobs& data_jobs_;
  HandleSyncer& syncer_;
  StreamData& streams_;
};

}  // namespace godwit::files
