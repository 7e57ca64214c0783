#pragma once

#include "frontend/smb/exchange.h"
#include "frontend/smb/leases.h"

namespace godwit::frontend::smb {

// Checks the fixed part of a request and finds its session, tree and handle, as far as its command
// needs them. Then runs the command's handler. The caller awaits the task at once.
Task<Status> ExecuteRequest(Exchange& exchange);

// The handlers, in the order of MS-SMB2 3.3.5.
Task<Status> ExecuteNegotiate(Exchange& exchange, NegotiateRequest request);
Task<Status> ExecuteSessionSetup(Exchange& exchange, SessionSetupRequest request);
Task<Status> ExecuteLogoff(Exchange& exchange, EmptyBody request);
Task<Status> ExecuteTreeConnect(Exchange& exchange, TreeConnectRequest request);
Task<Status> ExecuteTreeDisconnect(Exchange& exchange, EmptyBody request);
Task<Status> ExecuteCreate(Exchange& exchange, CreateRequest request);
Task<Status> ExecuteClose(Exchange& exchange, CloseRequest request);
Task<Status> ExecuteFlush(Exchange& exchange, FlushRequest request);
Task<Status> ExecuteRead(Exchange& exchange, ReadRequest request);
Task<Status> ExecuteWrite(Exchange& exchange, WriteRequest request);
Task<Status> ExecuteLock(Exchange& exchange, LockRequest request);
Task<Status> ExecuteIoctl(Exchange& exchange, IoctlRequest request);
Task<Status> ExecuteEcho(Exchange& exchange, EmptyBody request);
Task<Status> ExecuteQueryDirectory(Exchange& exchange, QueryDirectoryRequest request);
Task<Status> ExecuteChangeNotify(Exchange& exchange, ChangeNotifyRequest request);
Task<Status> ExecuteQueryInfo(Exchange& exchange, QueryInfoRequest request);
Task<Status> ExecuteSetInfo(Exchange& exchange, SetInfoRequest request);
Task<Status> ExecuteOplockAcknowledgement(Exchange& exchange, OplockBreak request);
Task<Status> ExecuteLeaseAcknowledgement(Exchange& exchange, LeaseAcknowledgement request);

// These replace the handlers above in IPC$.
Task<Status> ExecutePipeCreate(Exchange& exchange, CreateRequest request);
Task<Status> ExecutePipeClose(Exchange& exchange, CloseRequest request);
Task<Status> ExecutePipeFlush(Exchange& exchange, FlushRequest request);
Task<Status> ExecutePipeRead(Exchange& exchange, ReadRequest request);
Task<Status> ExecutePipeWrite(Exchange& exchange, WriteRequest request);
Task<Status> ExecutePipeQueryInfo(Exchange& exchange, QueryInfoRequest request);
Task<Status> ExecutePipeSetInfo(Exchange& exchange, SetInfoRequest request);
Status FindPipeName(std::string_view input);  // FSCTL_PIPE_WAIT
// These two require that the chain's handle is a pipe.
Status PeekPipe(Exchange& exchange, IoctlRequest request);
Task<Status> ExecutePipeTransceive(Exchange& exchange, IoctlRequest request);

}  // namespace godwit::frontend::smb
