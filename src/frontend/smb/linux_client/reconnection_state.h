#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "effects/wait_queue.h"
#include "frontend/smb/wire/file_id.h"
#include "records/leases/lease_types.h"
#include "sessions/ids.h"

namespace godwit::frontend::smb {

// Version 6.10 has replaced the client's I/O paths with netfs.
inline constexpr std::uint16_t kFirstNetfsVersion = 0x060A;
inline constexpr std::uint64_t kLinuxPageSize = 4096;  // The least.

// The fields in which the open that replaces a lost handle equals its failed reconnection.
struct ReplacementKey {
  std::uint32_t process_id = 0;
  sessions::TreeId tree_id{};
  std::string path;
  std::optional<records::LeaseKey> lease_key;
  bool can_write = false;

  friend bool operator==(const ReplacementKey&, const ReplacementKey&) = default;
};

// What one connection knows of a Linux client's earlier ones; see linux_opens.h.
struct ReconnectionState {
  // Lasts from the answer to a reconnection until the open that the same thread sends next.
  struct Replacement {
    ReplacementKey key;
    HandleTags tags;
    // On the serving clock. It is set when such an open fails, which can be a program's own.
    Time expiry_time = Time::max();
  };

  // The thread of `process_id` may still be sending the locks of the lost handle again.
  struct Relock {
    std::uint32_t process_id = 0;
    std::uint32_t lost_grant_id = files::kNoGrantId;
  };

  struct PendingBreak {
    int open_count = 0;  // Of those that await it.
    bool is_acknowledged = false;
  };

  static constexpr std::size_t kMaxKeyCount = 1 << 14;
  static constexpr Duration kReplayPeriod = 30s;
  // Linux reconnects its handles one after another, without a pause.
  static constexpr Duration kReconnectionTimeout = 5s;

  explicit ReconnectionState(Scheduler& scheduler) : break_progress(scheduler) {}

  bool MayHaveReconnected(const records::LeaseKey& key) const {
    return reconnected_keys.contains(key) || reconnected_keys.size() >= kMaxKeyCount;
  }

  // A thread sends its locks again after the open and a query of the file's attributes, and only
  // then any other request.
  void NoteRequest(const Header& header, sessions::HandleId handle_id) {
    const auto handle = relocking_handles.find(handle_id);
    if (handle != relocking_handles.end() && header.GetCommand() != Command::kLock &&
        header.GetCommand() != Command::kQueryInfo &&
        (header.process_id == handle->second.process_id ||
         header.GetCommand() == Command::kClose)) {
      relocking_handles.erase(handle);
    }
  }

  // Its logon has named a previous session, or it has tried to reconnect a lost handle.
  bool has_predecessor = false;
  std::map<sessions::HandleId, Replacement> replacements;  // By the lost handle.
  std::map<records::LeaseKey, PendingBreak> pending_breaks;
  std::map<records::LeaseKey, PendingBreak> pending_probes;
  // These three identify an open that the client repeats from its previous connection. The times
  // are on the serving clock. They do not move with the connection.
  std::set<records::LeaseKey> reconnected_keys;
  Time last_reconnection_time = Time::min();
  Time replay_deadline = Time::min();
  std::map<sessions::HandleId, Relock> relocking_handles;             // By the replacement.
  std::map<sessions::HandleId, sessions::HandleId> replaced_handles;  // The same by the lost one.
  WaitQueue break_progress;
};

}  // namespace godwit::frontend::smb
