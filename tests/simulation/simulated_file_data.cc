// The calls of SimulatedFileSystem that transfer, cache, sync or lose file data.

#include "simulation/simulated_file_system.h"

namespace godwit::simulation {
namespace {

using std::errc;

constexpr std::uint64_t kPageSize = 4096;

PageCache& FillPageCache(Inode& inode, NodeId host) {
  return inode.page_caches.try_emplace(host, PageCache{inode.data}).first->second;
}

void DiscardCleanCache(Inode& inode, NodeId host) {
  const auto entry = inode.page_caches.find(host);
  if (entry != inode.page_caches.end() && entry->second.dirty_pages.empty())
    inode.page_caches.erase(entry);
}

// Returns the first loss that `file` has not reported, if a call of kind `report` reports it.
SystemResult<> ReportLoss(DescriptorTable::OpenFile& file, LossReport report) {
  const auto& losses = file.inode->losses;
  if (file.known_loss_count.value_or(losses.size()) == losses.size()) return {};
  const auto [error, loss_report] = losses[*file.known_loss_count];
  if (loss_report != report) return {};
  file.known_loss_count = losses.size();
  return Fail(error);
}

}  // namespace

SystemResult<std::size_t> SimulatedFileSystem::ReadFile(Descriptor file, std::uint64_t offset,
                                                        std::span<char> buffer, Coherence) {
  return RunCall(FileOperation::kRead, file, "", [&](File& target) -> SystemResult<std::size_t> {
    Inode& inode = *target.inode;
    if (!IsReadable(target.mode)) return Fail(errc::bad_file_descriptor);
    if (inode.metadata.type == FileType::kDirectory) return Fail(errc::is_a_directory);
    inode.MarkAccessed(caller_.id);
    const std::string& content =
        UsesPageCache(target) ? FillPageCache(inode, caller_.id).data : inode.data;
    if (offset >= content.size()) return 0;
    return content.copy(buffer.data(), buffer.size(), offset);
  });
}

SystemResult<> SimulatedFileSystem::WriteFile(Descriptor file, std::uint64_t offset,
                                              std::string_view data, Coherence coherence) {
  const File& opened = descriptors_.GetFile(file);
  const auto call = opened.inode->write_history.BeginCall(offset, offset + data.size());
  if (volume_.max_late_write_delay_ && IsWritable(opened.mode))
    write_in_progress_ = {caller_.id, opened.inode, opened.path, call, std::string(data)};
  const auto written =
      RunCall(FileOperation::kWrite, file, "", [&](File& target) -> SystemResult<> {
        if (!IsWritable(target.mode)) return Fail(errc::bad_file_descriptor);
        if (data.empty()) return {};
        Inode& inode = *target.inode;
        volume_.CheckWriteOrder(inode, caller_.id, target.path, call);
        if (!target.known_loss_count) target.known_loss_count = inode.losses.size();
        if (UsesPageCache(target) && offset < volume_.capacity_) {
          PageCache& cache = FillPageCache(inode, caller_.id);
          cache.data.resize(std::max(cache.data.size(), offset + data.size()));
          cache.data.replace(offset, data.size(), data);
          for (std::uint64_t page = offset / kPageSize; page * kPageSize < offset + data.size();
               ++page) {
            cache.dirty_pages.insert(page);
          }
        } else {
          DiscardCleanCache(inode, caller_.id);
          if (auto stored = volume_.StoreData(inode, caller_.id, offset, data); !stored)
            return stored;
          if (target.io_mode != IoMode::kBuffered) inode.caching_host.reset();
          if (target.io_mode == IoMode::kDirectSync) inode.synced_data = inode.data;
        }
        return coherence == Coherence::kEnforced ? FlushFile(target) : SystemResult<>();
      });
  write_in_progress_.reset();
  return written;
}

SystemResult<> SimulatedFileSystem::PublishWrites(Descriptor file) {
  if (!descriptors_.GetFile(file).known_loss_count) return {};
  return RunCall(FileOperation::kClose, file, "", [&](File& target) { return FlushFile(target); });
}

SystemResult<> SimulatedFileSystem::CloseFile(Descriptor file) {
  const SystemResult<> published = PublishWrites(file);
  descriptors_.CloseFile(file);
  return published;
}

SystemResult<> SimulatedFileSystem::DiscardCachedData(Descriptor file) {
  return RunCall(FileOperation::kGetMetadata, file, "", [&](File& target) -> SystemResult<> {
    DiscardCleanCache(*target.inode, caller_.id);
    return {};
  });
}

SystemResult<> SimulatedFileSystem::TruncateFile(Descriptor file, std::uint64_t size) {
  const auto call = descriptors_.GetFile(file).inode->write_history.BeginCall(size, UINT64_MAX);
  return RunCall(FileOperation::kTruncate, file, "", [&](File& target) -> SystemResult<> {
    if (!IsWritable(target.mode)) return Fail(errc::invalid_argument);
    Inode& inode = *target.inode;
    if (size > inode.data.size() + volume_.GetAvailableSpace())
      return Fail(errc::no_space_on_device);
    if (auto written = WriteBack(inode); !written) return written;
    if (!target.known_loss_count) target.known_loss_count = inode.losses.size();
    volume_.CheckWriteOrder(inode, caller_.id, target.path, call);
    inode.data.resize(size);
    DiscardCleanCache(inode, caller_.id);
    volume_.MarkWritten(inode, caller_.id);
    if (volume_.is_close_to_open_) inode.caching_host.reset();
    return {};
  });
}

// Like NFS 3, the volume has no holes.
SystemResult<> SimulatedFileSystem::PunchHole(Descriptor /*file*/, std::uint64_t /*offset*/,
                                              std::uint64_t /*length*/) {
  return Fail(errc::operation_not_supported);
}

SystemResult<std::optional<DataExtent>> SimulatedFileSystem::FindData(Descriptor file,
                                                                      std::uint64_t offset) {
  return GetMetadata(file, Coherence::kEnforced).map([offset](const FileMetadata& metadata) {
    return offset < metadata.size ? std::optional(DataExtent{offset, metadata.size}) : std::nullopt;
  });
}

SystemResult<> SimulatedFileSystem::SyncFile(Descriptor file) {
  // The kernel answers that without a request to the storage.
  if (descriptors_.GetFile(file).mode == OpenMode::kPath) return Fail(errc::bad_file_descriptor);
  return RunCall(FileOperation::kSync, file, "", [&](File& target) -> SystemResult<> {
    if (auto reported = ReportLoss(target, LossReport::kSync); !reported) return reported;
    if (auto flushed = FlushFile(target); !flushed) return flushed;
    Inode& inode = *target.inode;
    inode.synced_data = inode.data;
    inode.synced_entries = inode.entries;
    inode.has_unsynced_data = false;
    inode.caching_host.reset();
    target.known_loss_count.reset();
    return {};
  });
}

bool SimulatedFileSystem::UsesPageCache(const File& file) const {
  return volume_.is_close_to_open_ &&
         (file.io_mode == IoMode::kBuffered || volume_.ignores_direct_io_);
}

void SimulatedFileSystem::RevalidateAtOpen(Inode& inode) const {
  if (inode.writable_open_counts[caller_.id] == 0) DiscardCleanCache(inode, caller_.id);
}

SystemResult<> SimulatedFileSystem::WriteBack(Inode& inode) {
  const auto entry = inode.page_caches.find(caller_.id);
  if (entry == inode.page_caches.end()) return {};
  const std::string_view content = entry->second.data;
  for (const std::uint64_t page : std::exchange(entry->second.dirty_pages, {})) {
    const std::uint64_t offset = page * kPageSize;
    const auto stored =
        volume_.StoreData(inode, caller_.id, offset, content.substr(offset, kPageSize));
    if (stored) continue;
    inode.page_caches.erase(entry);
    return stored;
  }
  return {};
}

SystemResult<> SimulatedFileSystem::FlushFile(File& file) {
  return WriteBack(*file.inode).and_then([&] { return ReportLoss(file, LossReport::kClose); });
}

}  // namespace godwit::simulation
