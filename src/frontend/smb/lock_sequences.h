#pragma once

#include <cstdint>

#include <boost/container/flat_map.hpp>

#include "sessions/continuity/durable_request.h"

namespace godwit::frontend::smb {

// Recognizes a LOCK that its client repeats on another channel (MS-SMB2 3.3.5.14). It belongs to
// one handle. A durable handle also keeps its sequences in its backup, for a reconnection.
class LockSequences {
 public:
  enum class State : std::uint8_t { kNew, kInProgress, kSucceeded };

  struct Entry {
    std::uint8_t number = 0;
    State state = State::kNew;
  };
  using Entries = boost::container::flat_map<std::uint8_t, Entry>;  // By index.

  // EndRequest follows kNew.
  State BeginRequest(sessions::LockSequence sequence) {
    Entry& entry = entries_[static_cast<std::uint8_t>(sequence.index)];
    if (entry.number == sequence.number && entry.state != State::kNew) return entry.state;
    entry = {static_cast<std::uint8_t>(sequence.number), State::kInProgress};
    return State::kNew;
  }

  void EndRequest(sessions::LockSequence sequence, bool has_succeeded) {
    Entry& entry = entries_[static_cast<std::uint8_t>(sequence.index)];
    if (entry.number == sequence.number)
      entry.state = has_succeeded ? State::kSucceeded : State::kNew;
  }

  const Entries& GetEntries() const { return entries_; }

 private:
  Entries entries_;
};

}  // namespace godwit::frontend::smb
