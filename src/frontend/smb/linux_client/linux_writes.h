#pragma once

// After a write with O_SYNC to a part of an uncached page, Linux 6.12 leaves that page dirty. It
// then writes all of it, with zeros for the bytes that it has never read.

#include <string_view>

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Returns true if the client can have that defect, and the request's handle has O_SYNC.
bool MayRepeatPartialWrite(const Exchange& exchange);
// Precedes each WRITE of such a handle. Returns true if it repeats the end of the previous one, has
// only zeros beside that, and would replace data with them.
Task<bool> ErasesRestOfPage(const Exchange& exchange, std::uint64_t offset, std::string_view data);

}  // namespace godwit::frontend::smb
