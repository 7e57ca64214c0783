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

// The names in recently used directories. An answer reflects every change that completed before
// the caller read `Directory::metadata`.
//
// A scan stays valid while the directory's change time does, provided that it began after the
// storage's clock had left that timestamp. Otherwise a small directory is scanned again, and a
// large one is brought up to date from every member's NameChangeLog. The one exception to the
// guarantee is in docs/file-semantics.md: a name that bypassed the cluster.
class DirectoryCache {
 public:
  struct Equivalents {
    std::vector<std::string> names;  // Once from the scan, and once for each later addition.
    bool may_include_removed = false;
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

  // With `can_be_outdated`, this node's latest scan suffices.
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
    bool is_settled = false;  // Any later change alters `change_time`.
    WallTime change_time;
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
    WallTime observed_change_time = WallTime::min();
    Time observation_time;            // When `observed_change_time` was first seen.
    std::uint64_t refresh_count = 0;  // Includes one in progress.
    bool is_refreshing = false;
    WaitQueue refresh_completion;
    Time usage_time;
    std::size_t user_count = 0;
    std::size_t byte_count = 0;
  };

  Entry& GetEntry(const Directory& directory);
  // `arrival_index` is the entry's `refresh_count` when the caller arrived.
  static bool IsScanValid(const Entry& entry, const Directory& directory,
                          std::uint64_t arrival_index);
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
  boost::unordered_flat_map<records::RecordKey, std::unique_ptr<Entry>> entries_;
  boost::intrusive::list<Entry> usage_order_;  // Least recently used first.
};

}  // namespace godwit::files
