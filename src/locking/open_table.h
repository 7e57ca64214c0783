#pragma once

#include <array>
#include <forward_list>
#include <memory>

#include <absl/container/btree_map.h>

#include "base/status.h"
#include "locking/caching.h"
#include "locking/entry_id.h"
#include "locking/link.h"
#include "locking/open_index.h"
#include "locking/share_mode.h"

namespace godwit::locking {

struct OpenEntry {
  EntryId id{};
  LinkId link{};
  ShareMode mode;
  OpenState state = OpenState::kOpen;
  Caching caching = Caching::kNone;  // Only of a caching entry.

  friend bool operator==(const OpenEntry&, const OpenEntry&) = default;
};

// Covers the leases of one node's clients. It is stored and moved as an open without access, whose
// link is kCachingLink. No name resolves to that.
struct CachingEntry {
  EntryId id{};
  Caching caching = Caching::kNone;
};
inline constexpr LinkId kCachingLink{ToInteger(kHiddenNameHash)};

// One file's opens and the state of its links. The conflict check takes constant time.
class OpenTable {
 public:
  // The most links through which a file is open at once, as many as a file has on NTFS. An
  // operation takes time linear in their states, and one peer message carries all of those.
  static constexpr std::size_t kMaxLinkCount = 1024;

  // Returns the status that an open through `name` gets. `state` is kOpen or kReplacing.
  // The status is kRetry while the file is being replaced or the link is being removed: either can
  // fail, so a refusal might have no lasting cause. A kReplacing open ignores delete-pending, and
  // gets kAccessDenied for a share conflict. A link beyond kMaxLinkCount gets
  // kInsufficientResources.
  Status CheckOpen(NameHash name, ShareMode mode, OpenState state) const;

  // Returns an open that excludes a new one; with `name`, one through that link.
  std::optional<EntryId> FindConflictingOpen(std::optional<NameHash> name, ShareMode mode) const;

  // `version` is that of the record after this change. After a kReplacing open, the link has a
  // LinkState if it has another open.
  Result<LinkId> Open(EntryId id, NameHash name, ShareMode mode, OpenState state, Version version);

  void ReduceAccess(EntryId id, Access access);

  // Moves an open to `new_id`, and leaves `id` closing. Returns false if that is absent or closing.
  bool ReassignOpen(EntryId id, EntryId new_id);

  // Does nothing if `id` is absent. Releases the share mode. If the link has a LinkState, the entry
  // remains until Remove, so that its holder misses no update, and its new state is returned:
  // kClosing or kUnlinking.
  std::optional<OpenState> Close(EntryId id);

  // Does nothing if `id` is absent.
  void Remove(EntryId id);

  // Updates the link of the open `id`. An update that adds a name fails with kDeletePending on a
  // delete-pending link, and with kRetry while another link of the file is open under that name.
  // Adding a hidden name never fails.
  Status UpdateLink(EntryId id, LinkUpdate update, Version version);

  // A caching entry exists while it has any caching.
  void AddCaching(EntryId id, Caching added);
  void ReduceCaching(EntryId id, Caching retained);
  const std::forward_list<CachingEntry>& GetCachingEntries() const { return caching_entries_; }

  bool HasShareConflict(ShareMode mode) const;

  // Adds an open that was granted elsewhere, or reopens its closing entry. Aborts on a conflict.
  void Restore(const OpenEntry& entry);
  // Keeps the state with the higher version.
  void Restore(const LinkState& link);

  std::size_t GetSize() const { return opens_.size(); }
  bool Contains(EntryId id) const { return opens_.contains(id); }
  std::vector<OpenEntry> GetEntries() const;
  const std::forward_list<LinkState>& GetLinkStates() const { return links_; }

  // Returns another entry of the link of `id` that is not closing.
  std::optional<EntryId> FindOtherOpen(EntryId id) const;
  bool IsOnlyOpen(EntryId id) const { return !FindOtherOpen(id); }
  // Returns true if a handle other than `id` has the file open, through any link.
  bool HasOtherHandle(EntryId id) const;

  // Returns true if an open with write access has an ID outside [begin, end).
  bool HasWriterOutside(EntryId begin, EntryId end) const;

  // Returns the state of the link of the open `id`, or null.
  const LinkState* FindLinkState(EntryId id) const;

  // Returns the lowest ID that is not below `id`.
  std::optional<EntryId> FindNextOpen(EntryId id) const;

 private:
  using Handle = OpenProperties;

  // The numbers of opens that have one access class, and that do not share it.
  struct ClassCounts {
    std::int32_t access_count = 0;
    std::int32_t deny_count = 0;
  };

  // Updates the counts and the index. `amount` is 1 or -1.
  void AddToCounts(EntryId id, const Handle& handle, int amount);
  std::optional<EntryId> FindOpen(std::optional<LinkId> link, OpenIndex::Predicate predicate,
                                  std::optional<EntryId> excluded_id = std::nullopt) const;
  Handle& GetHandle(EntryId id);
  const LinkState* FindLink(LinkId link) const;
  LinkId ResolveLink(NameHash name) const;
  // Ignores kClosing entries.
  bool HasActiveOpen(LinkId link) const;
  // Returns true if the link has only kClosing and kUnlinking entries.
  bool IsClosed(LinkId link) const;

  absl::btree_map<EntryId, Handle> opens_;
  std::unique_ptr<OpenIndex> index_;  // Null while the opens are few.
  std::forward_list<LinkState> links_;
  std::forward_list<CachingEntry> caching_entries_;
  std::array<ClassCounts, 3> counts_;
  std::int32_t replacing_count_ = 0;
};

}  // namespace godwit::locking
