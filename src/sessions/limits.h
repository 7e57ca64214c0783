#pragma once

#include <cstddef>

#include "base/time.h"

namespace godwit::sessions {

// The limits of sessions; docs/security.md lists them for users.
struct Limits {
  // A request beyond one of these fails with kInsufficientResources.
  std::size_t max_tree_count = 1024;
  std::size_t max_handle_count = std::size_t{1} << 20;
  std::size_t max_lock_count = std::size_t{1} << 20;  // Held and requested.
  std::size_t max_waiter_count = std::size_t{1} << 14;
  std::size_t max_range_count = std::size_t{1} << 14;  // Of one request.

  // Of all sessions of a node; NodeBudget divides them among the users. One peer message can carry
  // all handles and locks, in up to 26 and 46 bytes each.
  std::size_t max_node_session_count = 12'000;
  std::size_t max_node_handle_count = std::size_t{1} << 21;
  std::size_t max_node_lock_count = std::size_t{1} << 22;
  std::size_t max_node_memory_bytes = std::size_t{4} << 30;

  // The capacity of a native session's RequestWindow.
  std::size_t max_request_count = 256;
  std::size_t max_request_bytes = std::size_t{16} << 20;

  std::size_t max_replay_bytes = std::size_t{16} << 20;
  // Of the sessions that move to one node together. One peer message can carry all of them.
  std::size_t max_transfer_bytes = std::size_t{240} << 20;
  Duration resume_timeout = 10s;
  // After a planned move. It equals the time in which TCP keepalive detects a vanished client.
  Duration migration_resume_timeout = 60s;
  // Replaces it for a client that has kept its previous connection, and counts from when that
  // connection's node last reported so. Afterwards, the session lasts only while a probe does.
  Duration paused_client_timeout = 600s;
};

}  // namespace godwit::sessions
