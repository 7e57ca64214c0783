#include "files/descriptors/page_cache_policy.h"

#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using locking::Access;

// Up to this size, one direct transfer costs less than opening the file again.
constexpr std::uint64_t kMaxSingleTransferSize = 64 << 10;
constexpr std::uint64_t kMaxComparedSize = 16 << 20;

// True if a buffered read could miss a direct write that this host has ever made to the file.
bool ReadsOutdatedCache(const Handle& handle) {
  return !handle.tree->root->mount.sees_direct_writes;
}

// Returns true if buffered reads of `direct_file` return what direct ones do. `directory` is any.
SystemResult<bool> CompareCache(FileSystem& file_system, Descriptor directory,
                                Descriptor direct_file) {
  const auto metadata = file_system.GetMetadata(direct_file);
  if (!metadata) return Fail(metadata.error());
  if (metadata->size > kMaxComparedSize) return false;
  const auto read_content = [&](Descriptor file) {
    std::string content(metadata->size + 1, '\0');
    return file_system.ReadFile(file, 0, content).map([&](std::size_t size) {
      content.resize(size);
      return std::move(content);
    });
  };
  const auto expected = read_content(direct_file);
  if (!expected) return Fail(expected.error());
  const auto spare = file_system.OpenFile(directory, ".", OpenMode::kPath);
  if (!spare) return Fail(spare.error());
  const ScopedDescriptor buffered_file(file_system, *spare);
  return file_system.ReplaceDescriptor(*buffered_file, direct_file)
      .and_then([&] {
        return file_system.ReopenFile(*buffered_file, OpenMode::kRead, IoMode::kBuffered);
      })
      .and_then([&] { return file_system.DiscardCachedData(*buffered_file); })
      .and_then([&] { return read_content(*buffered_file); })
      .map([&](const std::string& actual) { return actual == *expected; });
}

}  // namespace

void PageCachePolicy::AddDescriptor(CachedDescriptor& entry) {
  const Handle& handle = entry.handle;
  if (handle.tree->root->io_mode == IoMode::kBuffered || handle.is_directory ||
      !HasAccess(handle, Access::kRead) || HasAccess(handle, Access::kWrite) ||
      HasAny(handle.share, Access::kWrite)) {
    return;
  }
  entry.cache_use = CacheUse::kPermitted;
  ++files_[entry.file].descriptor_count;
}

void PageCachePolicy::RemoveDescriptor(CachedDescriptor& entry) {
  if (std::exchange(entry.cache_use, CacheUse::kForbidden) == CacheUse::kForbidden) return;
  const auto file = files_.find(entry.file);
  if (--file->second.descriptor_count == 0) files_.erase(file);
}

Task<> PageCachePolicy::PrepareTransfer(CachedDescriptor& entry, std::uint64_t length) {
  while (entry.cache_use == CacheUse::kStarting) co_await completion_.Wait();
  if (entry.cache_use != CacheUse::kPermitted) co_return;
  const Handle& handle = entry.handle;
  File& file = files_.at(entry.file);
  if (ReadsOutdatedCache(handle) && !file.is_cache_valid) {
    // The comparison reads the file twice, which only several readers repay.
    if (file.descriptor_count < 2 || std::exchange(file.was_compared, true)) co_return;
    const SystemResult<bool> is_equal =
        co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
          return CompareCache(file_system, *handle.tree->root->descriptor, *entry.descriptor);
        });
    file.is_cache_valid = is_equal.value_or(false);
    co_return;
  }
  if (entry.is_syncing) co_return;
  const bool is_first_transfer = !std::exchange(entry.has_transferred, true);
  if (is_first_transfer && file.descriptor_count == 1 && length <= kMaxSingleTransferSize)
    co_return;

  entry.cache_use = CacheUse::kStarting;
  const bool is_cache_valid = file.is_cache_valid;
  const SystemResult<> reopened =
      co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
        const auto discarded =
            is_cache_valid ? SystemResult<>() : file_system.DiscardCachedData(*entry.descriptor);
        return discarded.and_then([&] {
          return file_system.ReopenFile(*entry.descriptor, OpenMode::kRead, IoMode::kBuffered);
        });
      });
  if (reopened) {
    environment_.counters.Increment("files.buffered_reopens");
    file.is_cache_valid = true;
    entry.cache_use = CacheUse::kActive;
  } else {
    RemoveDescriptor(entry);
  }
  completion_.NotifyAll();
}

}  // namespace godwit::files
