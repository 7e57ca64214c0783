#include "intent_log/intent.h"

namespace godwit::intent_log {

void Encode(const IntentId& id, wire::IntentId& message) {
  message.set_kind(ToInteger(id.kind));
  message.set_key(id.key);
  message.set_generation(ToInteger(id.version.generation));
  message.set_sequence_number(ToInteger(id.version.sequence_number));
}

void Encode(const Intent& intent, wire::Intent& message) {
  Encode(intent.id, *message.mutable_id());
  message.set_payload(intent.payload);
  if (intent.retention) message.set_retention(intent.retention->count());
}

IntentId Decode(const wire::IntentId& message) {
  return {static_cast<IntentKind>(message.kind()),
          message.key(),
          {Generation{message.generation()}, SequenceNumber{message.sequence_number()}}};
}

Intent Decode(const wire::Intent& message) {
  Intent intent{Decode(message.id()), message.payload()};
  if (message.has_retention()) intent.retention = Duration(message.retention());
  return intent;
}

void IntentTable::Insert(Intent intent) {
  RemoveThrough(intent.id);
  intents_.insert(std::move(intent));
}

bool IntentTable::RemoveThrough(const IntentId& id) {
  const auto entry = intents_.find(id);
  if (entry == intents_.end() || entry->id.version > id.version) return false;
  intents_.erase(entry);
  return true;
}

const Intent* IntentTable::Find(const IntentId& id) const {
  const auto entry = intents_.find(id);
  return entry == intents_.end() ? nullptr : &*entry;
}

void LogContent::ApplyBatch(const wire::Batch& batch) {
  for (const wire::IntentId& id : batch.removals()) intents.RemoveThrough(Decode(id));
  for (const wire::IntentId& id : batch.tombstones()) {
    intents.RemoveThrough(Decode(id));
    tombstones.Insert({Decode(id)});
  }
  for (const wire::Intent& intent : batch.intents()) intents.Insert(Decode(intent));
}

wire::Batch LogContent::EncodeSnapshot() const {
  wire::Batch batch;
  for (const Intent& tombstone : tombstones) Encode(tombstone.id, *batch.add_tombstones());
  for (const Intent& intent : intents) Encode(intent, *batch.add_intents());
  return batch;
}

}  // namespace godwit::intent_log
