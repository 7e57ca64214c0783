#pragma once

#include <map>

#include "identity/registry.h"
#include "persistent/administration.h"

namespace godwit::identity {

// Executes IdentityImportRequest.
class Importer {
 public:
  Importer(Scheduler& scheduler, Registry& registry) : scheduler_(scheduler), registry_(registry) {}

  // Executes the request as one transaction. Repeating it changes nothing but the passwords' salts.
  Task<persistent::AdminResult> ImportIdentities(const proto::IdentityImportRequest& request);

 private:
  // The uncommitted changes of a file's dry runs. They hide other requests' later changes of the
  // same records, which is harmless since each part is checked again before its commit.
  struct Draft {
    Draft(Scheduler& scheduler, Records latest) : records(std::move(latest)), timer(scheduler) {}

    Records records;
    std::uint32_t part_count = 0;
    Timer timer;
  };

  RequestResult<> ExtendDraft(const Records& latest, const proto::IdentityImportRequest& request);

  Scheduler& scheduler_;
  Registry& registry_;
  std::map<std::uint64_t, Draft> drafts_;  // By ID.
};

}  // namespace godwit::identity
