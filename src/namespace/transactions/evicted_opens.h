#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "file_store/location.h"
#include "records/lock_service.h"
#include "volumes/member_poll.h"

namespace godwit::files {

class RenameBarriers;

struct BarrierServices {
  Storage& storage;
  records::LockService& locks;
  const MemberPoll& poll;
  RenameBarriers& barriers;
};

// RenameBarriers::RaiseBarrier for a directory's rename. That does not ask an evicted node whose
// lease has ended, although its opens are in force until it is declared dead. While there is such
// a node, this also asks the record of every file below `directory`, which shows any open that has
// data or delete access.
Task<Result<records::ScopedLock>> RaiseRenameBarrier(BarrierServices services,
                                                     const Directory& directory, SessionId session);

}  // namespace godwit::files
