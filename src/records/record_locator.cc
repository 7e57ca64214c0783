#include "records/record_locator.h"

#include "base/check.h"
#include "records/codec.h"

namespace godwit::records {
namespace {

void EncodeLocation(const RecordKey& key, const Location& location, wire::RecordLocation& message) {
  Encode(key, *message.mutable_key());
  message.set_sequence_number(ToInteger(location.sequence_number));
  message.set_transfer_batch_id(location.transfer_batch_id);
  message.set_data_master(ToInteger(location.data_master));
}

Location DecodeLocation(const wire::RecordLocation& message) {
  return {SequenceNumber{message.sequence_number()}, message.transfer_batch_id(),
          static_cast<NodeId>(message.data_master())};
}

}  // namespace

void RecordLocator::SetMembers(std::span<const Member> members) {
  map_ = LocationMap(members);
  directory_.Clear();
  cache_.Clear();
}

std::optional<NodeId> RecordLocator::FindCachedDataMaster(const RecordKey& key) const {
  const std::optional<NodeId> data_master = cache_.Find(key);
  return data_master && !IsSelf(*data_master) ? data_master : std::nullopt;
}

std::optional<wire::BatchReply> RecordLocator::RouteRequest(const RecordKey& key,
                                                            const wire::BatchRequest& request) {
  if (const NodeId location_master = GetLocationMaster(key); !IsSelf(location_master)) {
    ForwardRequest(request, location_master, /*transfer_batch_id=*/0);
    environment_.counters.Increment("records.redirected");
    return std::nullopt;
  }
  const auto requester = static_cast<NodeId>(request.requester());
  const auto [location, is_created] = directory_.FindOrCreate(key, requester, request.batch_id());
  if (!is_created) {
    // A record that comes here shares a message with its migration notice.
    GODWIT_CHECK(!IsSelf(location.data_master), "the record of inode={} is missing", key.inode);
    ForwardRequest(request, location.data_master, location.transfer_batch_id);
    return std::nullopt;
  }
  environment_.counters.Increment("records.created");
  wire::BatchReply reply;
  Encode(key, *reply.mutable_key());
  reply.mutable_record();
  reply.set_sequence_number(ToInteger(location.sequence_number));
  return reply;
}

void RecordLocator::AnnounceMigration(const RecordKey& key, const Location& location,
                                      std::span<const NodeId> openers) {
  if (const NodeId location_master = GetLocationMaster(key); IsSelf(location_master)) {
    directory_.HandleMigration(key, location);
  } else {
    EncodeLocation(key, location, *outbox_.GetMessage(location_master).add_migrations());
  }
  // With these hints a lock request needs no third node. If it went through a location master that
  // had just failed, later requests could reach the queue before it.
  for (const NodeId opener : openers) {
    if (IsSelf(opener)) {
      cache_.Store(key, location.data_master);
    } else if (opener != location.data_master) {
      EncodeLocation(key, location, *outbox_.GetMessage(opener).add_location_hints());
    }
  }
}

void RecordLocator::AnnounceVacuum(const RecordKey& key, SequenceNumber sequence_number) {
  if (const NodeId location_master = GetLocationMaster(key); IsSelf(location_master)) {
    directory_.HandleVacuum(key, sequence_number);
  } else {
    EncodeLocation(key, {sequence_number}, *outbox_.GetMessage(location_master).add_vacuumed());
  }
}

void RecordLocator::HandleAnnouncements(const wire::RecordMessage& message) {
  for (const wire::RecordLocation& migration : message.migrations()) {
    directory_.HandleMigration(Decode(migration.key()), DecodeLocation(migration));
  }
  for (const wire::RecordLocation& hint : message.location_hints()) {
    cache_.Store(Decode(hint.key()), DecodeLocation(hint).data_master);
  }
  for (const wire::RecordLocation& vacuumed : message.vacuumed()) {
    directory_.HandleVacuum(Decode(vacuumed.key()), SequenceNumber{vacuumed.sequence_number()});
  }
}

void RecordLocator::ForwardRequest(const wire::BatchRequest& request, NodeId recipient,
                                   std::uint32_t transfer_batch_id) {
  wire::BatchRequest& forwarded = *outbox_.GetMessage(recipient).add_requests() = request;
  forwarded.set_hop_count(request.hop_count() + 1);
  forwarded.set_transfer_batch_id(transfer_batch_id);
}

}  // namespace godwit::records
