#pragma once

#include <string>

#include "sessions/session.h"

namespace godwit::sessions {

class SessionManager;

// An NTLM logon has no ticket that its client must renew, so this node asks the domain again for
// the users of such sessions, in turn. Nothing changes while no controller answers.
class NtlmRenewer {
 public:
  explicit NtlmRenewer(SessionManager& manager) : manager_(manager) {}

  void HandleNewSession(const User& user);

 private:
  Task<> RenewLogons();
  // Returns false if no session has such a logon.
  Task<bool> RenewNextUsers();

  SessionManager& manager_;
  bool is_running_ = false;
  std::string last_sid_;  // The next round continues after this user.
  TaskScope tasks_;
};

}  // namespace godwit::sessions
