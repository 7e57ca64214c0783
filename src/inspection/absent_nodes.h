#pragma once

#include "godwit/proto/admin.pb.h"
#include "records/record_manager.h"

// Says what the silent and the unfenced nodes block. Every master has their bounds, so this needs
// no message, and no answer of theirs.
namespace godwit::inspection {

void DescribeAbsentNodes(records::RecordManager& records, proto::ClusterStatusResponse& status);

// Adds the absent nodes that may hold something of the file `key`.
void DescribeBounds(records::RecordManager& records, const records::RecordKey& key,
                    proto::InspectResponse& report);

}  // namespace godwit::inspection
