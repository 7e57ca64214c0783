#pragma once

#include <cstddef>
#include <optional>
#include <tuple>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "locking/entry_id.h"
#include "locking/link.h"
#include "locking/share_mode.h"

namespace godwit::locking {

enum class OpenState : std::uint8_t {
  kOpen,
  kReplacing,  // A rename is about to replace the file; later opens get kRetry.
  kClosing,    // No longer open, but its holder still has a copy of the link state.
  kUnlinking,  // Closed last on a link that NeedsUnlink; its holder must remove the name.
};

struct OpenProperties {
  LinkId link{};
  ShareMode mode;
  OpenState state = OpenState::kOpen;
};

// Groups a file's opens by their properties, so that a search examines each group once.
class OpenIndex {
 public:
  using Predicate = absl::FunctionRef<bool(const OpenProperties&)>;

  void InsertOpen(EntryId id, const OpenProperties& open) {
    link_count_ += !HasLink(open.link);
    keys_.insert(MakeKey(open, id));
  }

  void EraseOpen(EntryId id, const OpenProperties& open) {
    keys_.erase(MakeKey(open, id));
    link_count_ -= !HasLink(open.link);
  }

  bool HasLink(LinkId link) const {
    const auto key = FindFirstKey(link);
    return key != keys_.end() && std::get<LinkId>(*key) == link;
  }

  std::size_t GetLinkCount() const { return link_count_; }

  // Returns an open other than `excluded_id` that satisfies `predicate`; with `link`, one of that.
  std::optional<EntryId> FindOpen(std::optional<LinkId> link, Predicate predicate,
                                  std::optional<EntryId> excluded_id) const {
    for (auto key = FindFirstKey(link.value_or(LinkId{})); key != keys_.end();) {
      const auto& [key_link, state, access, share, id] = *key;
      const OpenProperties open{key_link, {access, share}, state};
      if (link && key_link != link) break;
      if (!predicate(open)) {
        key = keys_.upper_bound(MakeKey(open, EntryId{UINT64_MAX}));
      } else if (id == excluded_id) {
        ++key;
      } else {
        return id;
      }
    }
    return std::nullopt;
  }

 private:
  using Key = std::tuple<LinkId, OpenState, Access, Access, EntryId>;

  static Key MakeKey(const OpenProperties& open, EntryId id) {
    return {open.link, open.state, open.mode.access, open.mode.share, id};
  }

  absl::btree_set<Key>::const_iterator FindFirstKey(LinkId link) const {
    return keys_.lower_bound(Key{link, OpenState{}, Access{}, Access{}, EntryId{}});
  }

  absl::btree_set<Key> keys_;
  std::size_t link_count_ = 0;
};

}  // namespace godwit::locking
