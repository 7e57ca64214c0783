#include "records/origin/refusal_verifier.h"

#include <optional>

#include "effects/wait_queue.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {

using locking::EntryId;

void RefusalVerifier::AddPendingRequest(EntryId first_id, std::size_t id_count) {
  pending_id_counts_.emplace(first_id, id_count);
}

void RefusalVerifier::RemovePendingRequest(EntryId first_id) {
  const auto request = pending_id_counts_.extract(first_id);
  for (std::size_t index = 0; request && index < request.mapped(); ++index) {
    ConfirmBlocker(EntryId{ToInteger(first_id) + index});
  }
}

EntryId RefusalVerifier::GetLowestPendingId() const {
  return pending_id_counts_.empty() ? claims_.GetNextId() : pending_id_counts_.begin()->first;
}

void RefusalVerifier::VerifyBlocker(EntryId blocker, Handler handler) {
  if (!buckets_.IsParticipant(GetOrigin(blocker))) return handler(false);
  if (IsConfirmed(blocker)) return handler(true);
  if (GetOrigin(blocker) != environment_.self.id && !handlers_.contains(blocker)) {
    outbox_.GetMessage(GetOrigin(blocker)).add_unconfirmed_blockers(ToInteger(blocker));
    environment_.counters.Increment("records.blocker_queries");
  }
  handlers_.emplace(blocker, std::move(handler));
}

void RefusalVerifier::VerifyRefusal(const RecordKey& key, std::optional<EntryId> blocker,
                                    Handler handler) {
  const NodeId self = environment_.self.id;
  auto verify_blocker = [this, blocker, handler = std::move(handler)](bool is_master) mutable {
    is_master&& blocker ? VerifyBlocker(*blocker, std::move(handler)) : handler(is_master);
  };
  if (buckets_.GetMaster(key) != self || (blocker && GetOrigin(*blocker) == self)) {
    return verify_blocker(/*is_master=*/true);
  }
  registrations_.ConfirmMastership(std::move(verify_blocker));
}

Task<bool> RefusalVerifier::VerifyRefusal(RecordKey key, std::optional<EntryId> blocker,
                                          Epoch epoch) {
  if (epoch != buckets_.GetEpoch()) co_return false;
  std::optional<bool> outcome;
  WaitQueue completion(environment_.scheduler);
  VerifyRefusal(key, blocker, [&](bool is_confirmed) {
    outcome = is_confirmed;
    completion.NotifyAll();
  });
  if (!outcome.has_value()) co_await completion.Wait();
  co_return *outcome;
}

void RefusalVerifier::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  lowest_pending_ids_[ToInteger(sender)] = EntryId{message.lowest_pending_id()};
  if (Epoch{message.epoch()} != buckets_.GetEpoch()) return;
  for (const std::uint64_t blocker : message.unconfirmed_blockers()) {
    VerifyBlocker(EntryId{blocker}, [this, sender, blocker](bool is_confirmed) {
      if (is_confirmed) outbox_.GetMessage(sender).add_confirmed_blockers(blocker);
    });
  }
  for (const std::uint64_t blocker : message.confirmed_blockers()) ConfirmBlocker(EntryId{blocker});
}

void RefusalVerifier::HandleChange(std::span<const NodeId> dead_nodes) {
  // A new incarnation starts its IDs again.
  for (const NodeId node : dead_nodes) lowest_pending_ids_[ToInteger(node)] = {};
  for (auto& [blocker, handler] : std::exchange(handlers_, {})) handler(false);
}

bool RefusalVerifier::IsConfirmed(EntryId id) const {
  if (GetOrigin(id) != environment_.self.id) {
    return id < lowest_pending_ids_[ToInteger(GetOrigin(id))];
  }
  const auto next = pending_id_counts_.upper_bound(id);
  if (next == pending_id_counts_.begin()) return true;
  const auto [first_id, id_count] = *std::prev(next);
  return ToInteger(id) >= ToInteger(first_id) + id_count;
}

void RefusalVerifier::ConfirmBlocker(EntryId blocker) {
  while (const auto entry = handlers_.extract(blocker)) entry.mapped()(true);
}

}  // namespace godwit::records
