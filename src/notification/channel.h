#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>
#include <boost/container/devector.hpp>
#include <boost/intrusive/list.hpp>

#include "base/function.h"
#include "notification/change.h"

namespace godwit::notification {

// A channel can always keep this much, so the memory of a watch includes it.
inline constexpr std::size_t kReservedLogBytes = std::size_t{4} << 10;
inline constexpr std::size_t kMaxLogBytes = std::size_t{1} << 20;
// Of all channels of a node. Beyond it, each keeps only kReservedLogBytes.
inline constexpr std::size_t kMaxTotalLogBytes = std::size_t{64} << 20;

struct WatchKey {
  std::string path;  // Of the directory; see Change::path.
  Filter filter = Filter::kNone;
  bool is_recursive = false;

  friend auto operator<=>(const WatchKey&, const WatchKey&) = default;
};

// A watch that waits for its channel.
struct Listener
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Callback callback;
};

using Listeners = boost::intrusive::list<Listener, boost::intrusive::constant_time_size<false>>;

// The log of changes that the watches with one key share, so that neither the time nor the memory
// for a change depends on their number. Each watch has a *cursor*: the sequence number of the next
// change that it reads. A cursor that the log has dropped has *overflowed*.
class Channel {
 public:
  enum class Cursor : std::uint64_t {};

  // `total_byte_count` is shared by the node's channels.
  explicit Channel(std::size_t& total_byte_count) : total_byte_count_(total_byte_count) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel() { total_byte_count_ -= byte_count_; }

  // Returns a cursor at the end. The log keeps changes for it until RemoveCursor.
  Cursor AddCursor();
  void RemoveCursor(Cursor cursor);

  bool HasOverflowed(Cursor cursor) const { return ToInteger(cursor) < begin_; }
  // Requires: `cursor` has not overflowed.
  std::size_t CountChanges(Cursor cursor) const { return GetEnd() - ToInteger(cursor); }
  const Change& GetChange(Cursor cursor, std::size_t index) const {
    return *entries_[ToInteger(cursor) - begin_ + index].change;
  }

  void AppendChange(ChangePointer change);
  void OverflowCursors();

  Listeners listeners;
  std::size_t watch_count = 0;
  // Present until every member reports its changes to this channel.
  std::optional<Time> start_time;

 private:
  struct Entry {
    ChangePointer change;
    std::size_t byte_count = 0;
  };

  std::uint64_t GetEnd() const { return begin_ + entries_.size(); }
  void DropFirstEntry();
  void DropUnusedEntries();

  std::size_t& total_byte_count_;
  std::size_t byte_count_ = 0;
  std::uint64_t begin_ = 0;  // The sequence number of the first entry.
  boost::container::devector<Entry> entries_;
  absl::btree_map<Cursor, std::size_t> cursor_counts_;  // Omits those that have overflowed.
};

}  // namespace godwit::notification
