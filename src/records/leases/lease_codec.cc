#include "records/leases/lease_codec.h"

#include "base/wire_structure.h"
#include "records/leases/file_lease.h"

namespace godwit::records {

void EncodeLease(const LeaseState& lease, proto::handover::Lease& message) {
  if (lease.key) message.set_key(std::string(GetBytes(*lease.key)));
  message.set_caching(ToInteger(lease.caching));
  if (lease.epoch) message.set_epoch(*lease.epoch);
}

LeaseState DecodeLease(const proto::handover::Lease& message) {
  LeaseState lease{ReadStructure<LeaseKey>(message.key()), static_cast<Caching>(message.caching())};
  if (message.has_epoch()) lease.epoch = static_cast<std::uint16_t>(message.epoch());
  return lease;
}

FileLease::FileLease(const proto::handover::LiveLease& message)
    : state_(DecodeLease(message.lease())),
      notified_(static_cast<Caching>(message.notified())),
      required_(static_cast<Caching>(message.required())),
      expired_(static_cast<Caching>(message.expired())),
      is_outdated_(message.is_outdated()),
      lost_cache_(static_cast<LostCache>(message.lost_cache())),
      is_resumed_(message.is_resumed()),
      is_watching_(message.is_watching()),
      is_superseded_(message.is_superseded()) {
  state_.is_breaking = message.has_remaining_break_time();
}

void FileLease::ExportState(proto::handover::LiveLease& message) const {
  EncodeLease(state_, *message.mutable_lease());
  message.set_notified(ToInteger(notified_));
  message.set_required(ToInteger(required_));
  message.set_expired(ToInteger(expired_));
  message.set_is_outdated(is_outdated_);
  message.set_lost_cache(ToInteger(lost_cache_));
  message.set_is_resumed(is_resumed_);
  message.set_is_watching(is_watching_);
  message.set_is_superseded(is_superseded_);
}

}  // namespace godwit::records
