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
// For which a persistent handle is enforced after its node's last heartbeat. That leaves 3 s of the
// time within which a dead node's locks are released.
inline constexpr Duration kEnforcementPeriod = 12s;
// Up to this many locks, each change sends all of them to the backup, and beyond it only itself.
// Before cluster version 5, a durable handle with more has no backup.
inline constexpr std::size_t kMaxResentLockCount = 256;
// A guard compares each lock before each operation. A durable handle with more has no backup, and a
// persistent one gets no more.
inline constexpr std::size_t kMaxDurableLockCount = 65536;
inline constexpr std::size_t kMaxPersistentLockCount = 4096;

// Asks that a handle outlive its connection. It gets that only with handle caching, or if it
// becomes persistent.
struct DurableRequest {
  // Unique to one create of one client, so that it can be replayed. Can be empty.
  std::string create_id;
  // If not empty, the open first closes other clients' handles of its file that have this ID.
  std::string application_instance_id;
  // Of that instance: 16 bytes with the most significant first, or empty. The open fails instead
  // if such a handle has a version, and this one is not higher.
  std::string application_instance_version;
  std::string client_guid;  // Only with an application instance.
  bool is_durable = true;   // False if it only names an application instance.
  Duration timeout{};       // Zero selects the default.
  bool is_replay = false;
  // Its client reconnects it as soon as it has a new connection. It becomes persistent only on a
  // continuously available share.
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
