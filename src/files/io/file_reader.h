#pragma once

#include <span>

#include "base/task.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class ActivityProfiler;
class DataCache;
class DataJobs;
class DescriptorCache;
class FileAttributes;
class HandleTable;
class StreamData;
class TransferMonitor;

// Reads the data of files and streams. FileService documents the methods of the same names.
class FileReader {
 public:
  FileReader(Storage& storage, records::LockService& locks, ActivityProfiler& profiler,
             HandleTable& handles, TransferMonitor& transfers, DescriptorCache& descriptors,
             DataCache& data_cache, DataJobs& data_jobs, StreamData& streams,
             FileAttributes& attributes)
      : storage_(storage),
        locks_(locks),
        profiler_(profiler),
        handles_(handles),
        transfers_(transfers),
        descriptors_(descriptors),
        data_cache_(data_cache),
        data_jobs_(data_jobs),
        streams_(streams),
        attributes_(attributes) {}

  Task<Result<std::size_t>> Read(Handle& handle, std::uint64_t offset, std::span<char> buffer);
  Task<Result<bool>> WouldZeroData(Handle& handle, std::uint64_t offset, std::string_view data);
  Task<Result<std::vector<locking::ByteRange>>> ListAllocatedRanges(Handle& handle,
                                                                    locking::ByteRange range,
                                                                    std::size_t max_count);

 private:
  Task<Result<std::size_t>> ReadRange(Handle& handle, std::uint64_t offset, std::span<char> buffer);

  Storage& storage_;
  records::LockService& locks_;
  ActivityProfiler& profiler_;
  HandleTable& handles_;
  TransferMonitor& transfers_;
  DescriptorCache& descriptors_;
  DataCache& data_cache_;
  DataJobs& data_jobs_;
  StreamData& streams_;
  FileAttributes& attributes_;
};

}  // namespace godwit::files
