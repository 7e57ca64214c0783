#include "records/record_manager.h"

#include <functional>

#include "base/check.h"

namespace godwit::records {

RecordManager::RecordManager(Environment environment, PeerSender<wire::RecordMessage> sender,
                             const Options& options)
    : environment_(environment),
      sender_(std::move(sender)),
      clock_(environment.scheduler),
      outbox_(environment.scheduler, std::bind_front(&RecordManager::SendMessage, this)),
      policy_(environment, options),
      claims_(environment.self.id),
      delegate_(environment, options, outbox_),
      router_(environment, options, claims_, clock_, outbox_, policy_,
              std::bind_front(&RangeRequests::HandleResolution, &ranges_)),
      verifier_(environment, claims_, outbox_),
      ranges_(environment, router_, outbox_, delegate_, claims_, verifier_, clock_),
      links_(environment, claims_, outbox_),
      lock_service_(router_, delegate_, claims_, ranges_, links_, verifier_) {}

void RecordManager::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  // The generation is never a later one: no member thaws before all have frozen.
  if (Generation{message.generation()} != router_.GetGeneration()) {
    environment_.counters.Increment("records.stale_message_dropped");
    return;
  }
  if (IsFrozen()) {
    held_messages_.emplace_back(sender, message);
    environment_.counters.Increment("records.message_held_until_thaw");
    return;
  }
  clock_.ObserveTime(Duration(message.clock()));
  policy_.SetPeerLoad(sender, message.load());
  verifier_.HandleMessage(sender, message);
  links_.HandleMessage(sender, message);
  delegate_.HandleMessage(sender, message);
  router_.HandleMessage(sender, message);
  for (const wire::HandOff& hand_off : message.hand_offs()) ranges_.HandleHandOff(hand_off);
}

void RecordManager::Freeze(Generation generation, std::span<const Member> members) {
  held_messages_.clear();
  outbox_.Clear();
  delegate_.HandleFreeze();
  router_.Freeze(generation, members);
  verifier_.HandleFreeze();  // First, because a request that the freeze ends confirms nothing.
  ranges_.HandleFreeze();
}

void RecordManager::Thaw() {
  links_.HandleThaw();
  router_.Thaw();
  ranges_.HandleThaw();
  for (const auto& [sender, message] : std::exchange(held_messages_, {})) {
    HandleMessage(sender, message);
  }
}

void RecordManager::SendMessage(NodeId recipient, wire::RecordMessage message) {
  // The recipient may take the message as proof that the recovery is complete.
  GODWIT_CHECK(!IsFrozen(), "a frozen node has a record message for node {}", recipient);
  message.set_generation(ToInteger(router_.GetGeneration()));
  message.set_clock(clock_.GetTime().count());
  message.set_lowest_pending_id(ToInteger(verifier_.GetLowestPendingId()));
  message.set_load(policy_.GetLoad());
  sender_(recipient, std::move(message));
}

}  // namespace godwit::records
