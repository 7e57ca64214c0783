#include "files/io/data_cache.h"

#include <bit>

#include "file_store/entry_value.h"
#include "records/directories/name_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using records::StablePeriod;

// The coarsest resolution of any storage's times. Within it, a direct change can keep them.
constexpr Duration kMaxTimeResolution = 2s;
constexpr std::size_t kMaxBlocksPerExtent = 16;

// A buffered descriptor has this host's page cache.
bool UsesDirectIo(const Handle& handle) { return handle.tree->root->io_mode != IoMode::kBuffered; }

bool HasSameData(const FileMetadata& left, const FileMetadata& right) {
  return GetIdentity(left) == GetIdentity(right) && left.device == right.device &&
         left.size == right.size && left.modification_time == right.modification_time &&
         left.change_time == right.change_time;
}

std::uint64_t RoundDown(std::uint64_t value, std::uint64_t unit) { return value - value % unit; }

std::uint64_t RoundUp(std::uint64_t value, std::uint64_t unit) {
  return RoundDown(value + unit - 1, unit);
}

}  // namespace

DataCache::Observation DataCache::BeginObservation(const Handle& handle) {
  return {UsesDirectIo(handle) ? locks_.GetStablePeriod(*handle.claim) : StablePeriod(),
          environment_.scheduler.GetTime()};
}

void DataCache::RecordOpen(const Handle& handle, const Location& location,
                           Observation observation) {
  if (observation.period == StablePeriod()) return RecordMetadata(handle, *location.metadata);
  const FilePointer file = FindOrAddFile(GetFileKey(handle));
  UpdateMetadata(*file, *location.metadata, observation);
  // A file with several links can change without a claim on this one.
  file->latest_stamp = {location.parent.GetId(), FoldName(GetLastName(location.path)),
                        IsCacheable(*location.metadata) ? location.stamp : names::Stamp()};
}

void DataCache::RecordMetadata(const Handle& handle, const FileMetadata& metadata) {
  const auto position = files_.find(GetFileKey(handle));
  if (position != files_.end() && !HasSameData(position->second->metadata, metadata))
    DiscardFile(GetFileKey(handle));
}

Task<std::optional<std::size_t>> DataCache::Read(CachedDescriptor& entry, std::uint64_t offset,
                                                 std::span<char> buffer) {
  const Handle& handle = entry.handle;
  if (!entry.descriptor.IsAlias() || !UsesDirectIo(handle)) co_return std::nullopt;
  const StablePeriod period = locks_.GetStablePeriod(*handle.claim);
  if (period == StablePeriod()) co_return std::nullopt;
  const FilePointer file = FindOrAddFile(entry.file);
  if (NeedsMetadata(*file, handle, period) || NeedsVerification(*file, period))
    co_await ConfirmFile(*file, entry, period);
  // A read beyond the end goes to the storage, for a client that follows a growing file.
  if (!file->is_linked() || !locks_.IsStable(file->key, period) ||
      file->observation.period != period || NeedsVerification(*file, period) ||
      offset >= file->metadata.size ||
      (file->metadata.change_time > environment_.scheduler.GetWallTime() - kMaxTimeResolution &&
       !handle.tree->options.is_storage_exclusive)) {
    co_return std::nullopt;
  }
  if (file->extents.empty()) {
    file->data_stamp = file->latest_stamp;
    file->data_period = period;
  }

  const std::uint64_t end = std::min(offset + buffer.size(), file->metadata.size);
  const std::vector<ExtentPointer> extents = AcquireExtents(*file, entry, offset, end);
  ReadAhead(*file, entry, offset, end);
  while (byte_count_ > options_.max_byte_count) DiscardExtent(extent_order_.front());
  if (std::ranges::none_of(extents, [](const auto& extent) { return extent->is_loading; }))
    environment_.counters.Increment("files.cached_reads");
  for (const ExtentPointer& extent : extents) {
    if (extent->is_loading) co_await extent->completion.Wait();
    if (!extent->data) co_return std::nullopt;
    const std::uint64_t begin = std::max(offset, extent->offset);
    std::copy_n(&extent->data[begin - extent->offset],
                std::min(end, extent->offset + extent->size) - begin, &buffer[begin - offset]);
  }
  co_return end - offset;
}

void DataCache::DiscardFile(records::RecordKey key) {
  const auto position = files_.find(key);
  if (position == files_.end()) return;
  DiscardExtents(*position->second);
  position->second->unlink();
  files_.erase(position);
}

void DataCache::DiscardAllFiles() {
  while (!file_order_.empty()) DiscardFile(file_order_.front().key);
}

DataCache::FilePointer DataCache::FindOrAddFile(records::RecordKey key) {
  FilePointer& slot = files_[key];
  if (!slot) slot = std::make_shared<File>();
  FilePointer file = slot;
  file->key = key;
  file->unlink();
  file_order_.push_back(*file);
  if (files_.size() > options_.max_file_count) DiscardFile(file_order_.front().key);
  return file;
}

void DataCache::UpdateMetadata(File& file, const FileMetadata& metadata, Observation observation) {
  if (!HasSameData(file.metadata, metadata)) {
    DiscardExtents(file);
    // Of two calls that have overlapped, either can have the older result.
    if (observation.time <= file.observation.time) observation.period = {};
  }
  file.metadata = metadata;
  file.observation = {observation.period, environment_.scheduler.GetTime()};
}

// A handle that stays open sees a direct change as late as a lookup sees a new name.
bool DataCache::NeedsMetadata(const File& file, const Handle& handle, StablePeriod period) const {
  return file.observation.period != period ||
         environment_.scheduler.GetTime() - file.observation.time >=
             handle.tree->options.max_cache_age;
}

bool DataCache::NeedsVerification(const File& file, StablePeriod period) {
  return !file.extents.empty() && file.data_period != period;
}

Task<> DataCache::ConfirmFile(File& file, const CachedDescriptor& entry, StablePeriod period) {
  while (file.is_confirming) co_await progress_.Wait();
  file.is_confirming = true;
  if (NeedsMetadata(file, entry.handle, period)) {
    const Observation observation{period, environment_.scheduler.GetTime()};
    const auto metadata = co_await storage_.Run(
        GetJobKey(entry.handle), JobLength::kShort,
        [&](FileSystem& file_system) { return file_system.GetMetadata(*entry.descriptor); });
    if (metadata) {
      UpdateMetadata(file, *metadata, observation);
    } else {
      file.observation.period = {};
    }
  }
  if (NeedsVerification(file, period)) {
    // The storage answers sooner than a master that may be silent.
    const auto& [directory, name, stamp] = file.data_stamp;
    const StablePeriod verified_period = file.data_period;
    const bool is_unchanged = stamp.time != 0 && !locks_.HasAbsentNode() &&
                              co_await names_.VerifyEntry(directory, name, stamp);
    if (is_unchanged) environment_.counters.Increment("files.confirmed_data");
    // The extents can have been replaced meanwhile.
    if (file.data_period == verified_period) {
      if (!is_unchanged) DiscardExtents(file);
      file.data_period = period;
    }
  }
  file.is_confirming = false;
  progress_.NotifyAll();
}

std::vector<DataCache::ExtentPointer> DataCache::AcquireExtents(File& file,
                                                                const CachedDescriptor& entry,
                                                                std::uint64_t begin,
                                                                std::uint64_t end) {
  const std::size_t block_size = options_.block_size;
  std::vector<ExtentPointer> extents;
  for (std::uint64_t offset = RoundDown(begin, block_size); offset < end;) {
    const auto next = file.extents.upper_bound(offset);
    ExtentPointer extent = next == file.extents.begin() ? nullptr : std::prev(next)->second;
    if (!extent || extent->offset + extent->size <= offset) {
      const std::uint64_t limit = next == file.extents.end() ? file.metadata.size : next->first;
      extent = std::make_shared<Extent>(environment_.scheduler);
      extent->file = &file;
      extent->offset = offset;
      extent->size =
          std::min({RoundUp(end, block_size), limit, offset + kMaxBlocksPerExtent * block_size}) -
          offset;
      file.extents.emplace_hint(next, offset, extent);
      byte_count_ += extent->size;
      loads_.Spawn(LoadExtent(extent, entry.descriptor.CopyAlias()));
    }
    extent->unlink();
    extent_order_.push_back(*extent);
    offset = extent->offset + extent->size;
    extents.push_back(std::move(extent));
  }
  return extents;
}

// Stays one to two windows ahead of a handle that reads in sequence. The window grows with the
// offset. Each range is read ahead only once, because the cache can be too small to keep it.
void DataCache::ReadAhead(File& file, CachedDescriptor& entry, std::uint64_t offset,
                          std::uint64_t end) {
  if (std::exchange(entry.next_read_offset, end) != offset || offset == 0) {
    entry.read_ahead_offset = 0;
    return;
  }
  const std::uint64_t window =
      std::min(std::bit_ceil(RoundUp(offset, options_.block_size) / options_.block_size),
               kMaxBlocksPerExtent) *
      options_.block_size;
  const std::uint64_t begin = std::max(end, entry.read_ahead_offset);
  entry.read_ahead_offset =
      std::max(begin, std::min(RoundUp(end + window, window), file.metadata.size));
  if (begin < entry.read_ahead_offset) AcquireExtents(file, entry, begin, entry.read_ahead_offset);
}

// It needs no handle, so a read-ahead delays no close.
Task<> DataCache::LoadExtent(ExtentPointer extent, OwnedDescriptor descriptor) {
  const records::RecordKey key = extent->file->key;
  const StablePeriod period = extent->file->data_period;
  // A further byte shows whether the file has grown.
  const bool is_last = extent->offset + extent->size == extent->file->metadata.size;
  const std::size_t read_size = extent->size + (is_last ? 1 : 0);
  auto data = std::make_unique_for_overwrite<char[]>(read_size);
  const SystemResult<std::size_t> byte_count = co_await storage_.Run(
      MakeFileJobKey(key.file_system_id, key.inode),
      extent->size <= options_.block_size ? JobLength::kShort : JobLength::kLong,
      [&](FileSystem& file_system) {
        return file_system.ReadFile(*descriptor, extent->offset, {data.get(), read_size});
      });
  if (byte_count == extent->size && locks_.IsStable(key, period)) {
    extent->data = std::move(data);
  } else if (extent->is_linked()) {
    // Another size follows a direct change.
    if (byte_count != extent->size) extent->file->observation.period = {};
    DiscardExtent(*extent);
  }
  extent->is_loading = false;
  extent->completion.NotifyAll();
}

void DataCache::DiscardExtent(Extent& extent) {
  byte_count_ -= extent.size;
  extent.unlink();
  extent.file->extents.erase(std::uint64_t{extent.offset});
}

void DataCache::DiscardExtents(File& file) {
  while (!file.extents.empty()) DiscardExtent(*file.extents.begin()->second);
}

}  // namespace godwit::files
