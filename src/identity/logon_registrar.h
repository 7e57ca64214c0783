#pragma once

#include <deque>
#include <optional>

#include "access/identity_map.h"
#include "identity/domain_backend.h"
#include "identity/registry.h"

namespace godwit::identity {

// Commits the records and ID mappings of first logons. Concurrent ones share a transaction, of a
// size that keeps each iteration of the event loop short. See journal/active-directory.md.
class LogonRegistrar {
 public:
  LogonRegistrar(Environment environment, Registry& registry, const access::IdentityMap& identities)
      : environment_(environment), registry_(registry), identities_(identities) {}

  // Completes when every member has the result of RegisterDomainLogon.
  Task<RequestResult<>> RegisterLogon(const DomainLogon& logon);

 private:
  struct Request {
    const DomainLogon& logon;
    WaitQueue completion;
    RequestResult<> result;
  };

  Task<> CommitRequests();
  Task<> YieldToOtherNodes(Duration commit_duration);
  // Returns how many of the oldest requests it has applied to `records`.
  std::size_t ApplyRequests(Records& records);

  Environment environment_;
  Registry& registry_;
  const access::IdentityMap& identities_;
  std::deque<Request*> requests_;
  bool is_committing_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::identity
