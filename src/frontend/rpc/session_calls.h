#pragma once

// The calls of srvsvc that show and close the sessions and open files of all nodes. Each sends the
// requests of the `godwit` command, so the same users may make it, and it has the same audit
// events.

#include <functional>
#include <string>
#include <vector>

#include "base/task.h"
#include "frontend/rpc/fault.h"
#include "frontend/rpc/net_api.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::frontend::rpc {

// Executes a request as the caller.
using AdminCall = std::function<Task<Result<proto::AdminResponse>>(const proto::AdminRequest&)>;

using SessionList = std::vector<proto::InspectResponse::Session>;

struct OpenFile {
  const proto::InspectResponse::Session* session = nullptr;
  const proto::InspectResponse::Handle* handle = nullptr;
  std::uint32_t id = 0;
};

// Gives each handle of `sessions`, which are all of the cluster's, a distinct ID. That is a hash,
// and changes only when a handle with the same hash is opened or closed.
std::vector<OpenFile> AssignFileIds(const SessionList& sessions);

NetError ToNetError(Status status);

// Fails with kRetry if a node does not answer, because no response can say that a list is partial.
Task<Result<SessionList, NetError>> FetchSessions(const AdminCall& administer,
                                                  proto::InspectRequest::Subject subject);

// `reader` has the arguments after the server's name.
Task<CallResult> EnumerateConnections(NdrReader reader, const AdminCall& administer);
Task<CallResult> EnumerateSessions(NdrReader reader, const AdminCall& administer);
Task<CallResult> CloseSessions(NdrReader reader, const AdminCall& administer);
Task<CallResult> EnumerateFiles(NdrReader reader, const AdminCall& administer);
Task<CallResult> DescribeFile(NdrReader reader, const AdminCall& administer);
Task<CallResult> CloseFile(NdrReader reader, const AdminCall& administer);

}  // namespace godwit::frontend::rpc
