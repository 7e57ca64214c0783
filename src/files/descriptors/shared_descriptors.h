#pragma once

#include <list>
#include <memory>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// The descriptors that only read. The handles of a file share one, through aliases, and it can stay
// open after the last of them. The DescriptorCache closes those that are unused.
class SharedDescriptors {
 public:
  static constexpr Duration kRetentionTime = 5s;

  struct UnusedDescriptor {
    records::RecordKey file;
    OwnedDescriptor descriptor;
    bool is_local = false;
  };

  SharedDescriptors(Scheduler& scheduler, DescriptorBudget& budget)
      : scheduler_(scheduler), budget_(budget), timer_(scheduler) {}

  // `handler` runs from a timer when TakeUnusedDescriptor may have a result.
  void SetExpiryHandler(Callback handler) { expiry_handler_ = std::move(handler); }

  // Takes `location.descriptor`, which the user of `tree` has opened for reading, and replaces it
  // with an alias. FindDescriptor returns it only if `location` has its permissions.
  void AddDescriptor(const Tree& tree, Location& location);

  // Returns an alias of the file's descriptor, if it has one that the storage would also give the
  // user of `tree`. The caller verifies that it is still that of the entry.
  OwnedDescriptor FindDescriptor(const Tree& tree, const Location& location);

  // The file's current descriptor has been compared with the entry since `location.stamp`.
  void SetStamp(const Location& location);
  // Returns the latest such stamp of that entry, or none.
  names::Stamp FindStamp(const Location& location) const;

  // The file's current descriptor is not found again, and not retained.
  void DiscardDescriptor(records::RecordKey file);

  // Returns one that is expired, or else the oldest while more than `max_count` are retained.
  std::optional<UnusedDescriptor> TakeUnusedDescriptor(std::size_t max_count);

 private:
  struct Entry;
  using EntryList = std::list<Entry>;

  struct Entry {
    UnusedDescriptor content;
    FileIdentity identity;
    std::uint64_t device = 0;
    // Without a stored security descriptor, the storage has admitted only this user, at this time.
    std::optional<Credentials> credentials;
    std::optional<WallTime> change_time;
    locking::NameHash name{};  // Of `stamp`.
    names::Stamp stamp;
    std::weak_ptr<const OwnedDescriptor> aliases;
    bool is_retained = false;
    Time expiry_time;
  };

  OwnedDescriptor CreateAlias(EntryList::iterator entry);
  void MarkUnused(EntryList::iterator entry);
  void ScheduleExpiry();

  Scheduler& scheduler_;
  DescriptorBudget& budget_;
  EntryList used_entries_;
  EntryList unused_entries_;  // By their expiry time.
  boost::unordered_flat_map<records::RecordKey, EntryList::iterator> entries_by_file_;
  Callback expiry_handler_;
  Timer timer_;
};

}  // namespace godwit::files
