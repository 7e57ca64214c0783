#pragma once

#include <limits>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/wire_structure.h"
#include "godwit/proto/durable.pb.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/ids.h"

namespace godwit::sessions {

// The cache tags with which the write caching of handles has ended; see cache_tag.h. Each is newer
// than the tag in the handle's FileId. A tag only admits writes, so its loss destroys no save.
// An entry has its lease's key if the client may still have cached writes.
class WriteCachingEnds {
 public:
  void AddEnd(HandleId id, std::uint32_t cache_tag,
              std::optional<records::LeaseKey> key = std::nullopt) {
    constexpr std::size_t kMaxCount = 1 << 17;
    RemoveEnd(id);
    entries_[id] = {cache_tag, ++last_sequence_number_, key};
    ids_[last_sequence_number_] = id;
    if (key) keys_.emplace(*key, id);
    if (entries_.size() > kMaxCount) RemoveEnd(ids_.begin()->second);
  }

  // For a handle that is lost while the file's state is unknown. An existing entry is more exact.
  void AddLostHandle(HandleId id, const std::optional<records::LeaseKey>& key) {
    if (key && !entries_.contains(id)) AddEnd(id, kUnknownStateTag, key);
  }

  void RemoveEnd(HandleId id) {
    const auto entry = entries_.extract(id);
    if (!entry) return;
    ids_.erase(entry.mapped().sequence_number);
    if (entry.mapped().key) keys_.erase({*entry.mapped().key, id});
  }

  std::optional<std::uint32_t> FindCacheTag(HandleId id) const {
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.cache_tag == kUnknownStateTag) return std::nullopt;
    return entry->second.cache_tag;
  }

  std::vector<records::LeaseKey> ListLeaseKeys(const records::Guid& client) const {
    std::vector<records::LeaseKey> keys;
    // The elements of a Guid are signed on some platforms.
    records::LeaseKey first_key{.client = client};
    first_key.key.fill(std::numeric_limits<char>::min());
    for (auto entry = keys_.lower_bound({first_key, HandleId{}});
         entry != keys_.end() && entry->first.client == client; ++entry) {
      keys.push_back(entry->first);
    }
    return keys;
  }

  void ExportEnds(proto::durable::WriteCachingEnds& message) const {
    for (const auto& [sequence_number, id] : ids_) {
      const Entry& entry = entries_.at(id);
      auto& end = *message.add_ends();
      end.set_id(ToInteger(id));
      end.set_cache_tag(entry.cache_tag);
      if (entry.key) end.set_lease_key(std::string(GetBytes(*entry.key)));
    }
  }

  void ImportEnds(const proto::durable::WriteCachingEnds& message) {
    for (const auto& end : message.ends()) {
      const auto key = ReadStructure<records::LeaseKey>(end.lease_key());
      if (end.cache_tag() == kUnknownStateTag) {
        AddLostHandle(HandleId{end.id()}, key);
      } else {
        AddEnd(HandleId{end.id()}, end.cache_tag(), key);
      }
    }
  }

 private:
  struct Entry {
    std::uint32_t cache_tag = 0;
    std::uint64_t sequence_number = 0;
    std::optional<records::LeaseKey> key;
  };

  absl::btree_map<HandleId, Entry> entries_;
  absl::btree_map<std::uint64_t, HandleId> ids_;  // By sequence number.
  absl::btree_set<std::pair<records::LeaseKey, HandleId>> keys_;
  std::uint64_t last_sequence_number_ = 0;
};

}  // namespace godwit::sessions
