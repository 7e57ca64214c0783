#pragma once

// The one-to-one mapping between SIDs and UIDs. Each `sid` is normalized.

#include <cstdint>
#include <string>

#include "identity/records.h"

namespace godwit::identity {

// The range of allocated UIDs. It is above those of local accounts.
inline constexpr std::uint32_t kFirstAllocatedUid = 1'000'000;
inline constexpr std::uint32_t kLastAllocatedUid = 1'999'999;

// Returns the mapping of `sid`. If it has none, gives it a UID that no SID has ever had.
RequestResult<proto::IdMapEntry> AllocateMapping(Records& records, const std::string& sid);

// Replaces the UID of `sid`. Fails with kObjectNameCollision if another SID has `uid`.
RequestResult<proto::IdMapEntry> SetMapping(Records& records, const std::string& sid,
                                            std::uint32_t uid);

}  // namespace godwit::identity
