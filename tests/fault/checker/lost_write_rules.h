#pragma once

#include <map>
#include <vector>

#include "fault/checker/rules.h"

namespace godwit::fault {

// Decides which requests may fail with a storage error although the storage has none at the time:
// those that report the loss of an earlier write.
class LostWriteRules {
 public:
  explicit LostWriteRules(const CheckContext& context);

  bool MayReportLoss(const Operation& operation) const;

 private:
  // A handle, and a time in which it may have had lost writes.
  struct Loss {
    OperationIndex open_index;
    Time start_time;
    Time end_time;
  };

  const CheckContext& context_;
  std::map<Object, std::vector<Loss>> losses_;
};

}  // namespace godwit::fault
