#pragma once

// Linux applies the lease of a reconnection's response late: its thread first writes the file's
// dirty pages. That undoes a break which has overtaken it, before or after the acknowledgement. So
// a break of write caching waits for records::kLeaseApplicationDelay, and the first acknowledgement
// only shows that the pages have been sent. A repetition of the break follows it.

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Precedes the response to a reconnection, or to the open that replaces a lost handle.
void NoteReconnection(const Exchange& exchange, const sessions::OpenedFile& file);

// Returns true if the acknowledgement cannot be relied on, and has been answered with the same
// break in a new epoch. Requires: the lease's earlier writes have completed.
Task<bool> RepeatUnreliableBreak(const Exchange& exchange, records::LeaseKey key,
                                 records::Caching retained);

}  // namespace godwit::frontend::smb
