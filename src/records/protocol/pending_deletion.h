#pragma once

#include "locking/link.h"
#include "records/record_key.h"

namespace godwit::records {

// A delete-pending link.
struct PendingDeletion {
  RecordKey key;
  locking::LinkState link;
};

}  // namespace godwit::records
