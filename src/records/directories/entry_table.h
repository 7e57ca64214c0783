#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <set>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_set.h>
#include <absl/functional/function_ref.h>

#include "effects/storage.h"
#include "records/directories/codec.h"

namespace godwit::names {

// What a master has cached of one directory.
//
// An entry is only a candidate: its spellings need not exist. The facts are the values and, once a
// scan is complete, the absence of every name that no entry spells. So adding a spelling is always
// safe, and removing one or storing a value needs a read that no claim overlapped.
class EntryTable {
 public:
  struct CachedValue {
    std::string info;
    const std::string* permissions = nullptr;
    std::uint64_t read_stamp = 0;
    NodeId supplier{};
  };

  struct Candidate {
    Spellings spellings;
    std::uint64_t stamp = 0;  // Of its latest new spelling, or start or end of a claim.
    // For FindValue. The iterator is valid only while the generation is that of the table.
    std::list<CachedValue>::iterator value;
    std::uint64_t value_generation = 0;
  };

  using Candidates = absl::btree_map<std::string, Candidate>;
  using ClaimPredicate = absl::FunctionRef<bool(const std::string& key)>;

  // `storage` frees large tables off the event loop. Nothing that was read before `stamp` is
  // stored.
  EntryTable(Storage& storage, std::uint64_t stamp) : storage_(storage), creation_stamp_(stamp) {}
  EntryTable(const EntryTable&) = delete;
  EntryTable& operator=(const EntryTable&) = delete;

  void Clear(std::uint64_t stamp);

  const Candidates& GetCandidates() const { return candidates_; }
  const Candidate* FindCandidate(const std::string& key) const;
  // Returns null if `candidate` is null, or has no value.
  const CachedValue* FindValue(const Candidate* candidate) const;
  // Returns true if the key has an entry to which nothing has happened since `stamp`.
  bool IsUnchanged(const std::string& key, std::uint64_t stamp) const;

  // Adds the spelling if it is new, and discards the value and the reads in progress.
  void InvalidateEntry(const std::string& key, std::string_view spelling, std::uint64_t stamp);
  // Requires: the entry exists. Without spellings it is erased.
  void SetSpellings(const std::string& key, Spellings spellings, NodeId supplier);
  // Does nothing unless the entry exists.
  void SetValue(const std::string& key, const wire::Value& value, std::uint64_t read_stamp,
                NodeId supplier);

  // Merges one part of a scan, which starts at `start_key`.
  void MergeNames(const std::string& start_key, const wire::Request::StoreNames& names,
                  NodeId supplier, std::uint64_t stamp, ClaimPredicate is_claimed);

  // The stamps at which the latest complete scan began and was merged. Zero without one.
  std::uint64_t GetScanStartStamp() const { return scan_start_stamp_; }
  std::uint64_t GetScanEndStamp() const { return scan_end_stamp_; }
  // Returns true if the absence of a name rests on the word of `node`.
  bool HasAbsenceFrom(NodeId node) const { return absence_suppliers_.contains(node); }
  bool HasSeenEntry() const { return has_seen_entry_; }
  std::size_t GetByteCount() const { return name_byte_count_ + values_.byte_count; }

 private:
  struct Values {
    std::list<CachedValue> items;
    absl::node_hash_set<std::string> permissions;
    std::size_t byte_count = 0;
  };

  Candidates::iterator EraseEntry(Candidates::iterator entry);
  void EraseValue(Candidate& candidate);
  void DiscardValues();

  Storage& storage_;
  Candidates candidates_;
  Values values_;
  std::uint64_t value_generation_ = 1;  // Increases when all values are discarded.
  std::set<NodeId> absence_suppliers_;
  std::size_t name_byte_count_ = 0;
  std::uint64_t creation_stamp_;
  std::uint64_t scan_start_stamp_ = 0;
  std::uint64_t scan_end_stamp_ = 0;
  bool has_seen_entry_ = false;
};

}  // namespace godwit::names
