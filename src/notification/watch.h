#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "notification/channel_table.h"

namespace godwit::notification {

struct Event {
  Action action = Action::kModified;
  std::string path;  // Relative to the watched directory, and separated by '/'.

  friend bool operator==(const Event&, const Event&) = default;
};

// nullopt is an *overflow*: changes may have been missed, so the client must list the directory.
using Events = std::optional<std::vector<Event>>;

// One client's interest in the changes in, or below, one directory. From its activation on, every
// matching change on any node leads to an event or to an overflow.
class Watch {
 public:
  // Returns the rights that a descriptor gives the watch's user below the given directories, which
  // are in the order of Change::ancestors and below the watched one.
  using AccessCheck = absl::FunctionRef<access::AccessMask(
      const access::DescriptorPointer&, std::span<const access::DescriptorPointer>)>;

  Watch(ChannelTable& channels, WatchKey key);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() { LeaveChannel(); }

  // Returns true once every member knows of the watch.
  bool IsActive() const { return !channel_->start_time; }

  // Follows the directory if it has been renamed, which overflows the watch.
  void SetPath(std::string path);
  void ForceOverflow() { has_overflowed_ = true; }

  // Returns the events since the previous call, of which there may be none. Omits those in
  // directories that the user cannot list and traverse, and with Filter::kNeedsDescriptor those of
  // files without access::kVisibilityRights. More than `max_count` give an overflow. An inactive
  // watch postpones its overflow, because the client's new listing could still miss a change.
  Events TakeEvents(std::size_t max_count, AccessCheck get_access);

  // Calls `callback` once, from the scheduler, when the result of IsActive or TakeEvents may have
  // changed. Replaces a pending callback.
  void SetListener(Callback callback);

 private:
  void JoinChannel();
  void LeaveChannel();
  Events ReadEvents(std::size_t max_count, AccessCheck get_access) const;

  ChannelTable& channels_;
  WatchKey key_;
  Channel* channel_ = nullptr;
  Channel::Cursor cursor_{};
  bool has_overflowed_ = false;  // For another cause than `cursor_`.
  Listener listener_;
};

}  // namespace godwit::notification
