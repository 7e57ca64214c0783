#include "file_store/directory_syncer.h"

namespace godwit::files {

// Most directories are never synced, and are opened with OpenMode::kPath because that costs no
// request. The first sync makes the cached descriptor readable for the later ones.
SystemResult<> SyncDirectory(FileSystem& file_system, Descriptor directory) {
  const SystemResult<> synced = file_system.SyncFile(directory);
  if (synced != Fail(std::errc::bad_file_descriptor)) return synced;
  return file_system.ReopenFile(directory, OpenMode::kRead, IoMode::kBuffered).and_then([&] {
    return file_system.SyncFile(directory);
  });
}

Task<SystemResult<>> DirectorySyncer::SyncNames(const Directory& directory) {
  const auto entry = queues_.try_emplace(directory.GetKey(), environment_.scheduler).first;
  Queue& queue = entry->second;
  ++queue.call_count;
  if (!queue.next_result) queue.next_result = std::make_shared<SharedResult::element_type>();
  const SharedResult result = queue.next_result;
  while (!*result && queue.is_syncing) co_await queue.completion.Wait();
  if (!*result) {
    queue.is_syncing = true;
    queue.next_result.reset();
    environment_.counters.Increment("files.directory_syncs");
    *result = co_await storage_.Run(
        MakeVolumeJobKey(directory.file_system_id),
        [&](FileSystem& file_system) { return SyncDirectory(file_system, *directory.descriptor); });
    queue.is_syncing = false;
    queue.completion.NotifyAll();
  }
  if (--queue.call_count == 0) queues_.erase(entry);
  co_return **result;
}

}  // namespace godwit::files
