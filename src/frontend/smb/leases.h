#pragma once

// Leases and oplocks on the wire (MS-SMB2 2.2.13.2.8, 2.2.13.2.10, 2.2.23 to 2.2.25).

#include <optional>
#include <string>
#include <string_view>

#include "frontend/smb/wire/messages.h"
#include "records/leases/lease_types.h"

namespace godwit::frontend::smb {

enum class OplockLevel : std::uint8_t {
  kNone = 0,
  kShared = 1,
  kExclusive = 8,
  kBatch = 9,
  kLease = 0xFF,
};

// The data of the create context RqLs. Version 1 ends before `parent_key`.
struct LeaseContext {
  static constexpr std::uint32_t kBreakInProgress = 0x2;
  static constexpr std::uint32_t kHasParentKey = 0x4;

  Guid key;
  Le32 state;
  Le32 flags;
  Le64 duration;
  Guid parent_key;
  Le16 epoch;
  Le16 reserved;
};

// The notification, its acknowledgement and the response to that.
struct OplockBreak {
  Le16 structure_size = 24;
  OplockLevel level;
  std::array<char, 5> reserved;
  FileId file_id;
};

struct LeaseBreakNotification {
  static constexpr std::uint32_t kNeedsAcknowledgement = 0x1;

  Le16 structure_size = 44;
  Le16 epoch;
  Le32 flags;
  Guid key;
  Le32 previous_state;
  Le32 state;
  std::array<char, 12> reserved;
};

// The acknowledgement and the response to it.
struct LeaseAcknowledgement {
  Le16 structure_size = 36;
  std::array<char, 6> reserved;
  Guid key;
  Le32 state;
  Le64 duration;
};

// Returns nullopt for an unknown level.
std::optional<records::Caching> ToCaching(OplockLevel level);
OplockLevel ToOplockLevel(const std::optional<records::LeaseState>& state);
OplockLevel ToOplockLevel(records::Caching caching);

// `context` is the data of RqLs, if the CREATE has that. Returns nullopt if the client asks for
// nothing that its dialect has.
std::optional<records::LeaseRequest> ParseLeaseRequest(OplockLevel level, std::string_view context,
                                                       Dialect dialect, const Guid& client_guid);
// Returns the tag of the parent directory's lease key in `context`, or zero.
records::LeaseTag ParseParentLease(std::string_view context, const Guid& client_guid);
bool IsValidLeaseContext(std::string_view context);
// Returns the data of RqLs in the response to `request_context`. Requires: `state` has a key.
std::string EncodeLeaseContext(const records::LeaseState& state, std::string_view request_context);

// Both return a whole message.
std::string EncodeLeaseBreak(const records::LeaseBreak& notification);
std::string EncodeOplockBreak(const records::LeaseBreak& notification, std::uint64_t session_id,
                              const FileId& file_id);

}  // namespace godwit::frontend::smb
