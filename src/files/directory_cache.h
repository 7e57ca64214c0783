#pragma once

#include <map>
#include <memory>
#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "files/location.h"
#include "files/member_poll.h"
#include "files/name_list.h"

namespace godwit::files {

// The stored names in recently used directories, without internal ones. An answer reflects every
// change through the cluster that completed before the call.
//
// A directory's change time cannot prove that it is unchanged: on CephFS that time comes from a
// client's clock and only moves forward. A small directory is therefore scanned for every call, and
// a large one is brought up to date from every member's NameChangeLog. The change time only reveals
// changes that bypassed the cluster sooner than the next periodic scan would.
//
// Methods fail with kRetry if the storage reports that the directory has been removed.
class DirectoryCache {
 public:
  struct Equivalents {
    std::vector<std::string> names;  // Once from the scan, and once for each later addition.
    bool may_include_removed = false;
    bool is_directory_empty = false;
    std::uint64_t scan_index = 0;

    // If two answers that may include removed names are equal, none was added between them.
    friend bool operator==(const Equivalents&, const Equivalents&) = default;
  };

  DirectoryCache(Environment environment, Storage& storage, MemberPoll& poll,
                 std::size_t max_byte_count, std::size_t large_entry_count)
      : environment_(environment),
        storage_(storage),
        poll_(poll),
        max_byte_count_(max_byte_count),
        large_entry_count_(large_entry_count) {}

  // Returns the stored names that are equal to `name` or differ from it only in case.
  Task<Result<Equivalents>> FindEquivalents(const Directory& directory, std::string_view name);

  // The same from this node's latest scan, which can be outdated, or nullopt if there is none.
  std::optional<std::vector<std::string>> FindCachedEquivalents(const Directory& directory,
                                                                std::string_view name) const;

  // Sorts by folded name, then by stored name. With `can_be_outdated`, this node's latest scan
  // suffices.
  Task<Result<std::shared_ptr<const NameList>>> GetSortedNames(const Directory& directory,
                                                               bool can_be_outdated);

 private:
  enum class Purpose : std::uint8_t { kLookup, kListing };

  // The index up to which each member's NameChangeLog has been read.
  struct LogCursor {
    Generation generation{};
    std::map<NodeId, std::uint64_t> indexes;
  };

  struct LoggedChanges {
    LogCursor cursor;
    bool is_complete = false;
    std::vector<proto::FilesMessage::NameChange> changes;
  };

  struct Scan {
    std::shared_ptr<const NameList> names;
    bool is_sorted = false;
    Time start_time;
    std::uint64_t refresh_index = 0;
  };

  // What the members have logged since the scan.
  struct Additions {
    NameList names;
    WallTime change_time;  // The logged changes account for the directory's up to this one.
    std::optional<LogCursor> cursor;
    std::uint64_t refresh_index = 0;
  };

  struct Entry : boost::intrusive::list_base_hook<> {
    Entry(records::RecordKey directory, Scheduler& scheduler)
        : key(directory), refresh_completion(scheduler) {}

    records::RecordKey key;
    Scan scan;
    Additions additions;
    std::uint64_t refresh_count = 0;  // Includes one in progress.
    bool is_refreshing = false;
    WaitQueue refresh_completion;
    Time usage_time;
    std::size_t user_count = 0;
    std::size_t byte_count = 0;
  };

  Entry& GetEntry(const Directory& directory);
  static std::vector<std::string> FindInEntry(const Entry& entry, std::string_view name);
  Task<Status> Validate(Entry& entry, const Directory& directory, Purpose purpose);
  Task<Status> Refresh(Entry& entry, const Directory& directory, Purpose purpose);
  Task<std::optional<LoggedChanges>> ReadChangeLogs(const Entry& entry);
  static bool ApplyChanges(LoggedChanges& logged, WallTime change_time, Additions& additions);
  void EvictEntries();

  Environment environment_;
  Storage& storage_;
  MemberPoll& poll_;
  std::size_t max_byte_count_;
  std::size_t large_entry_count_;
  std::size_t byte_count_ = 0;
  // The latest entry that needs most of `max_byte_count_`. It is not counted, because each page of
  // its listing would otherwise find it evicted, and scan it again.
  Entry* oversized_entry_ = nullptr;
  boost::unordered_flat_map<records::RecordKey, std::unique_ptr<Entry>> entries_;
  boost::intrusive::list<Entry> usage_order_;  // Least recently used first.
};

}  // namespace godwit::files
