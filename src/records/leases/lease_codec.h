#pragma once

#include "godwit/proto/handle_state.pb.h"
#include "records/leases/lease_types.h"

namespace godwit::records {

// The message omits `is_breaking`.
void EncodeLease(const LeaseState& lease, proto::handover::Lease& message);
LeaseState DecodeLease(const proto::handover::Lease& message);

}  // namespace godwit::records
