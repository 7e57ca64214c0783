#pragma once

#include "frontend/smb/client_connection.h"

namespace godwit::frontend::smb {

// Requires: `frame` has a request.
sessions::RequestLoad EstimateLoad(const RequestFrame& frame);

// Authorizes and executes the requests of one frame in order, and sends their responses (MS-SMB2
// 3.3.5.2). If they are slow, each gets an interim response first. `progress` is null unless the
// frame has started on another node.
Task<> ServeFrame(ClientConnectionPointer connection, std::unique_ptr<RequestFrame> frame,
                  std::unique_ptr<FrameProgress> progress);

}  // namespace godwit::frontend::smb
