#pragma once

#include <span>
#include <vector>

#include "godwit/proto/records.pb.h"
#include "locking/delegation_set.h"
#include "locking/lock_table.h"
#include "locking/scope.h"
#include "records/record_key.h"

// Conversions between lock state and its peer messages. Peers are trusted, so nothing is validated.
namespace godwit::records {

namespace wire = proto::records;

void Encode(const RecordKey& key, wire::RecordKey& message);
void Encode(const Version& version, wire::Version& message);
void Encode(const locking::LinkName& name, wire::LinkName& message);
void Encode(const locking::LinkState& link, wire::LinkState& message);
void Encode(const locking::OpenEntry& entry, wire::OpenEntry& message);
void Encode(const locking::RangeEntry& entry, wire::RangeEntry& message);
void Encode(std::span<const locking::RangeEntry> entries, wire::RangeList& message);
void Encode(const locking::RangeRequest& request, wire::RangeRequest& message);
void Encode(const locking::TableContents& contents, wire::TableContents& message);
void Encode(const locking::Resolution& resolution, wire::Resolution& message);
void Encode(const locking::DelegationScope& scope, wire::Delegation& message);
void Encode(const locking::Scope& scope, wire::Scope& message);
void Encode(const RecordKey& key, const locking::Scope& scope, wire::KeyScope& message);

RecordKey Decode(const wire::RecordKey& message);
Version Decode(const wire::Version& message);
locking::LinkName Decode(const wire::LinkName& message);
locking::LinkState Decode(const wire::LinkState& message);
locking::OpenEntry Decode(const wire::OpenEntry& message);
locking::RangeEntry Decode(const wire::RangeEntry& message);
std::vector<locking::RangeEntry> Decode(const wire::RangeList& message);
locking::RangeRequest Decode(const wire::RangeRequest& message);
locking::TableContents Decode(const wire::TableContents& message);
locking::Resolution Decode(const wire::Resolution& message);
locking::DelegationScope Decode(const wire::Delegation& message);
locking::Scope Decode(const wire::Scope& message);
RecordKey DecodeKey(const wire::KeyScope& message);
locking::Scope DecodeScope(const wire::KeyScope& message);

inline Version GetVersion(const wire::OperationResult& result) {
  return {Generation{result.generation()}, SequenceNumber{result.sequence_number()}};
}

template <typename Message>
void EncodeShareMode(locking::ShareMode mode, Message& message) {
  message.set_access(ToInteger(mode.access));
  message.set_share(ToInteger(mode.share));
}

template <typename Message>
locking::ShareMode DecodeShareMode(const Message& message) {
  return {static_cast<locking::Access>(message.access()),
          static_cast<locking::Access>(message.share())};
}

template <typename Message>
void EncodeBlocker(std::optional<locking::EntryId> blocker, Message& message) {
  if (blocker) message.set_blocker(ToInteger(*blocker));
}

template <typename Message>
std::optional<locking::EntryId> DecodeBlocker(const Message& message) {
  return message.has_blocker() ? std::optional(locking::EntryId{message.blocker()}) : std::nullopt;
}

template <typename Message>
void EncodeSuccessors(const std::vector<locking::EntryId>& ids, Message& message) {
  for (const locking::EntryId id : ids) message.add_successors(ToInteger(id));
}

template <typename Message>
std::vector<locking::EntryId> DecodeSuccessors(const Message& message) {
  std::vector<locking::EntryId> ids;
  ids.reserve(message.successors_size());
  for (const std::uint64_t id : message.successors()) ids.push_back(locking::EntryId{id});
  return ids;
}

template <typename Value, typename Message>
void EncodeAll(const std::vector<Value>& values,
               google::protobuf::RepeatedPtrField<Message>& messages) {
  for (const Value& value : values) Encode(value, *messages.Add());
}

template <typename Message>
auto DecodeAll(const google::protobuf::RepeatedPtrField<Message>& messages) {
  std::vector<decltype(Decode(messages[0]))> values;
  values.reserve(messages.size());
  for (const Message& message : messages) values.push_back(Decode(message));
  return values;
}

}  // namespace godwit::records
