#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "records/leases/lease_types.h"
#include "sessions/ids.h"

namespace godwit::sessions {

inline constexpr Duration kDefaultDurableTimeout = 60s;
inline constexpr Duration kMaxDurableTimeout = 300s;
// For which other clients wait for a disconnected handle's client. A dead node's locks can last as
// long.
inline constexpr Duration kGracePeriod = 14s;

// Asks that a handle outlive its connection. It gets that only with handle caching.
struct DurableRequest {
  // Unique to one create of one client, so that it can be replayed. Can be empty.
  std::string create_id;
  // If not empty, the open first closes other clients' handles of its file that have this ID.
  std::string application_instance_id;
  Duration timeout{};  // Zero selects the default.
  bool is_replay = false;
  // The handle is only durable, but its client reconnects it as soon as it has a new connection.
  bool is_persistent = false;
  // Its client attempts a reconnection even if the handle has not become durable.
  bool is_always_reconnected = false;
};

struct ReconnectRequest {
  HandleId handle_id{};
  // The halves of its FileId, for the front end.
  std::uint64_t persistent_id = 0;
  std::uint64_t volatile_id = 0;
  // Only the GUID that ends the create ID. If present, it must be the handle's.
  std::optional<std::string> create_guid;
  std::optional<records::LeaseKey> lease_key;
};

// Identifies a lock request of a durable handle, so that its repetition has no effect.
struct LockSequence {
  std::uint32_t index = 0;  // Zero if the request has no sequence.
  std::uint32_t number = 0;
};

}  // namespace godwit::sessions
