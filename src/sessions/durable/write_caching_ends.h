#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "godwit/proto/durable.pb.h"
#include "sessions/ids.h"

namespace godwit::sessions {

// The cache tags with which the write caching of handles has ended; see cache_tag.h. Each is newer
// than the tag in the handle's FileId. An entry only admits writes, so its loss destroys no save.
class WriteCachingEnds {
 public:
  void AddEnd(HandleId id, std::uint32_t cache_tag) {
    constexpr std::size_t kMaxCount = 1 << 17;
    RemoveEnd(id);
    entries_[id] = {cache_tag, ++last_sequence_number_};
    ids_[last_sequence_number_] = id;
    if (entries_.size() > kMaxCount) RemoveEnd(ids_.begin()->second);
  }

  void RemoveEnd(HandleId id) {
    if (const auto entry = entries_.extract(id)) ids_.erase(entry.mapped().sequence_number);
  }

  std::optional<std::uint32_t> FindCacheTag(HandleId id) const {
    const auto entry = entries_.find(id);
    return entry == entries_.end() ? std::nullopt : std::optional(entry->second.cache_tag);
  }

  void ExportEnds(proto::durable::WriteCachingEnds& message) const {
    for (const auto& [sequence_number, id] : ids_) {
      auto& end = *message.add_ends();
      end.set_id(ToInteger(id));
      end.set_cache_tag(entries_.at(id).cache_tag);
    }
  }

  void ImportEnds(const proto::durable::WriteCachingEnds& message) {
    for (const auto& end : message.ends()) AddEnd(HandleId{end.id()}, end.cache_tag());
  }

 private:
  struct Entry {
    std::uint32_t cache_tag = 0;
    std::uint64_t sequence_number = 0;
  };

  absl::btree_map<HandleId, Entry> entries_;
  absl::btree_map<std::uint64_t, HandleId> ids_;  // By sequence number.
  std::uint64_t last_sequence_number_ = 0;
};

}  // namespace godwit::sessions
