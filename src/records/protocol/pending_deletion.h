#pragma once

#include "locking/link.h"
#include "records/record_key.h"

namespace godwit::records {

// A delete-pending link.
struct PendingDeletion {
  PendingDeletion(const RecordKey& file_key, locking::LinkState state)
      : key(file_key), link(std::move(state)) {
    link.is_adopted = true;
  }

  RecordKey key;
  locking::LinkState link;
};

}  // namespace godwit::records
