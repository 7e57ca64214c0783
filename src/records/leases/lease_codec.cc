#include "records/leases/lease_codec.h"

#include "base/wire_structure.h"

namespace godwit::records {

void EncodeLease(const LeaseState& lease, proto::handover::Lease& message) {
  if (lease.key) message.set_key(std::string(GetBytes(*lease.key)));
  message.set_caching(ToInteger(lease.caching));
  if (lease.epoch) message.set_epoch(*lease.epoch);
  message.set_hides_write_caching(lease.hides_write_caching);
}

LeaseState DecodeLease(const proto::handover::Lease& message) {
  LeaseState lease{ReadStructure<LeaseKey>(message.key()), static_cast<Caching>(message.caching())};
  if (message.has_epoch()) lease.epoch = static_cast<std::uint16_t>(message.epoch());
  lease.hides_write_caching = message.hides_write_caching();
  return lease;
}

}  // namespace godwit::records
