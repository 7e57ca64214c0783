#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "file_store/location.h"
#include "files/handles/handle.h"
#include "files/io/data_cache_options.h"

namespace godwit::names {
class NameService;
}  // namespace godwit::names

namespace godwit::files {

// Keeps the data of files on network storage for the handles that only read, during a stable
// period; see LockService::GetStablePeriod. Data of an earlier period is used again if the
// directory's master confirms that nobody has claimed the file's entry since before it was read.
// Nothing is recalled, so a silent node's cache delays nobody. tests/model/data_cache.pml has these
// rules.
//
// A direct change is recognized by the size and the times, which each open reads.
class DataCache {
 public:
  DataCache(Environment environment, Storage& storage, records::LockService& locks,
            names::NameService& names, DataCacheOptions options)
      : environment_(environment),
        storage_(storage),
        locks_(locks),
        names_(names),
        options_(options),
        progress_(environment.scheduler) {}

  // The state before a call that reads a file's metadata.
  struct Observation {
    records::StablePeriod period{};
    Time time;
  };
  Observation BeginObservation(const Handle& handle);

  // Follows the validation of a handle's `location`.
  void RecordOpen(const Handle& handle, const Location& location, Observation observation);
  // Follows any other read of the metadata.
  void RecordMetadata(const Handle& handle, const FileMetadata& metadata);

  // Returns the byte count, or nullopt if the caller must read the storage. `entry` is pinned.
  Task<std::optional<std::size_t>> Read(CachedDescriptor& entry, std::uint64_t offset,
                                        std::span<char> buffer);

  void DiscardFile(records::RecordKey key);
  void DiscardAllFiles();

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <typename Item>
  using UseOrder = boost::intrusive::list<Item, boost::intrusive::constant_time_size<false>>;

  struct File;

  // The result of one read of the storage. It is linked while its file has it.
  struct Extent : Hook {
    explicit Extent(Scheduler& scheduler) : completion(scheduler) {}

    File* file = nullptr;
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::unique_ptr<char[]> data;  // Null after a failure.
    bool is_loading = true;
    WaitQueue completion;
  };
  using ExtentPointer = std::shared_ptr<Extent>;

  // A lookup of the file's only name.
  struct EntryStamp {
    names::DirectoryId directory;
    std::string folded_name;
    names::Stamp stamp;
  };

  // It is linked while the cache has it.
  struct File : Hook {
    records::RecordKey key;
    FileMetadata metadata;
    Observation observation;  // Of `metadata`. Its time is that of the result.
    EntryStamp latest_stamp;
    std::map<std::uint64_t, ExtentPointer> extents;  // By offset. They do not overlap.
    EntryStamp data_stamp;                           // It precedes the read of each extent.
    records::StablePeriod data_period{};             // In which the extents are valid.
    bool is_confirming = false;
  };
  using FilePointer = std::shared_ptr<File>;

  FilePointer FindOrAddFile(records::RecordKey key);
  void UpdateMetadata(File& file, const FileMetadata& metadata, Observation observation);
  bool NeedsMetadata(const File& file, const Handle& handle, records::StablePeriod period) const;
  static bool NeedsVerification(const File& file, records::StablePeriod period);
  Task<> ConfirmFile(File& file, const CachedDescriptor& entry, records::StablePeriod period);
  // Returns the extents that cover the range, and starts to load those that are missing.
  std::vector<ExtentPointer> AcquireExtents(File& file, const CachedDescriptor& entry,
                                            std::uint64_t begin, std::uint64_t end);
  void ReadAhead(File& file, CachedDescriptor& entry, std::uint64_t offset, std::uint64_t end);
  Task<> LoadExtent(ExtentPointer extent, OwnedDescriptor descriptor);
  void DiscardExtent(Extent& extent);
  void DiscardExtents(File& file);

  Environment environment_;
  Storage& storage_;
  records::LockService& locks_;
  names::NameService& names_;
  const DataCacheOptions options_;
  boost::unordered_flat_map<records::RecordKey, FilePointer> files_;
  UseOrder<File> file_order_;  // The least recently used first, as in the next one.
  UseOrder<Extent> extent_order_;
  std::size_t byte_count_ = 0;
  WaitQueue progress_;  // Of the confirmations.
  TaskScope loads_;
};

}  // namespace godwit::files
