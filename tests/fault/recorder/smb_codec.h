#pragma once

// The SMB messages for recorded operations. A stat and a listing are compounds, as on Windows.

#include "bench/smb/smb_compound.h"
#include "fault/recorder/protocol_session.h"

namespace godwit::fault {

// Requires: the operation is no kConnect, and no administration request.
bench::SmbCompound EncodeCompound(const Request& request);
Answer DecodeAnswer(const Operation& operation, const bench::SmbResponses& responses);

}  // namespace godwit::fault
