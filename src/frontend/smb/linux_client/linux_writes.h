#pragma once

// After a write with O_SYNC to a part of an uncached page, Linux 6.12 leaves that page dirty. It
// then writes all of it, with zeros for the bytes that it has never read.

#include <string_view>

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Follows an open or a reconnection. It gives the handle an OpenState::partial_write if its client
// can have that defect, and `request` stands for O_SYNC without O_DIRECT.
void TrackPartialWrites(const Exchange& exchange, const CreateRequest& request);
// Precedes each WRITE, and records that of such a handle. Returns true if it repeats the end of a
// recorded one of its lease, with zeros beside that.
bool RepeatsPartialWrite(const Exchange& exchange, std::uint64_t offset, std::string_view data);
// Returns true if the only effect of that repetition would be to replace data with zeros.
Task<bool> ErasesRestOfPage(const Exchange& exchange, std::uint64_t offset, std::string_view data);

}  // namespace godwit::frontend::smb
