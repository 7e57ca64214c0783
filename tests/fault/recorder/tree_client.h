#pragma once

#include <random>

#include "fault/recorder/recording_session.h"

namespace godwit::fault {

// Random requests on one kTree, for the fault tests and the simulator.
class TreeClient {
 public:
  // A file stays open for up to `max_hold_time` after its changes, so that a fault can end it.
  TreeClient(RecordingSession& session, Object tree, std::uint64_t seed,
             Duration max_hold_time = {})
      : session_(session), tree_(tree), max_hold_time_(max_hold_time), random_(seed) {}

  // Opens or creates a few names, and changes, renames, links or deletes them.
  // Requires: the caller holds the tree's guard.
  Task<> ChangeEntries();

  // Sends a few pipelined stats and listings.
  Task<> ObserveEntries();

  Task<> ListAllDirectories();

 private:
  Task<> ChangeFile();
  Task<> ChangeDirectory();
  Task<> ChangeData(const Success& open, EntryIndex entry);
  Task<> ChangeName(const Success& open, EntryIndex entry);
  RecordingSession::Outcome OpenEntry(EntryIndex entry, Disposition disposition);
  Operation GenerateObservation();
  Operation GenerateWrite(EntryIndex entry, std::uint8_t slot);

  bool GenerateOneIn(std::uint64_t count) { return random_() % count == 0; }
  std::uint8_t GenerateBelow(std::uint8_t limit) { return random_() % limit; }
  template <typename Element, std::size_t kSize>
  Element SelectElement(const std::array<Element, kSize>& elements) {
    return elements[random_() % kSize];
  }

  RecordingSession& session_;
  const Object tree_;
  const Duration max_hold_time_;
  std::mt19937_64 random_;
};

}  // namespace godwit::fault
