#include "frontend/smb/commands/commands.h"

#include "frontend/smb/linux_client/linux_handles.h"

namespace godwit::frontend::smb {
namespace {

// What must exist for a command. Each scope includes the earlier ones.
enum class Scope : std::uint8_t { kConnection, kSession, kTree };

Task<Status> ReturnStatus(Status status) { co_return status; }

Status CheckScope(const ChainState& chain, Scope scope) {
  // The end of an abandoned session can still be waiting for a move that has held this request.
  if (scope >= Scope::kSession &&
      (!chain.session || !chain.session->IsEstablished() || chain.session->core->IsAbandoned()))
    return Status::kSessionLost;
  if (scope >= Scope::kTree && !chain.session->trees.contains(chain.tree_id)) {
    return Status::kNetworkNameDeleted;
  }
  return Status::kSuccess;
}

bool IsIpcTree(const ChainState& chain) {
  if (!chain.session) return false;
  const auto tree = chain.session->trees.find(chain.tree_id);
  return tree != chain.session->trees.end() && tree->second == TreeKind::kIpc;
}

template <typename Request>
Task<Status> CallOnHandle(Exchange& exchange, const Request& request, const FileId& file_id,
                          Task<Status> (*handler)(Exchange&, Request)) {
  Status status = exchange.SelectHandle(file_id);
  if (status == Status::kSuccess && UsesInterruptedLock(exchange))
    status = Status::kUnexpectedIoError;
  return status == Status::kSuccess ? handler(exchange, request) : ReturnStatus(status);
}

template <typename Request>
Task<Status> CallAfterReconnection(Exchange& exchange, Request request,
                                   Task<Status> (*handler)(Exchange&, Request)) {
  const FileId file_id = co_await WaitForReconnection(exchange, request.file_id);
  const Status status = CheckScope(exchange.chain, Scope::kTree);
  if (status != Status::kSuccess) co_return status;
  co_return co_await CallOnHandle(exchange, request, file_id, handler);
}

template <typename Request>
Task<Status> CallHandler(Exchange& exchange, Scope scope,
                         Task<Status> (*handler)(Exchange&, Request)) {
  const Status status = CheckScope(exchange.chain, scope);
  if (status != Status::kSuccess) return ReturnStatus(status);
  const auto request = ReadStructure<Request>(exchange.message, sizeof(Header));
  if (!request || request->structure_size != Request{}.structure_size) {
    return ReturnStatus(Status::kInvalidParameter);
  }
  if constexpr (requires { request->file_id; }) {
    return PrecedesReconnection(exchange, request->file_id)
               ? CallAfterReconnection(exchange, *request, handler)
               : CallOnHandle(exchange, *request, request->file_id, handler);
  } else {
    return handler(exchange, *request);
  }
}

}  // namespace

Task<Status> ExecuteRequest(Exchange& exchange) {
  using enum Command;
  using enum Scope;
  const Command command = exchange.header.GetCommand();
  if ((command == kNegotiate) == exchange.connection.GetNegotiation().IsComplete()) {
    exchange.connection.ResetAfterProtocolError("expected one NEGOTIATE, as the first request");
    return ReturnStatus(Status::kInvalidParameter);
  }
  if (command != kQueryDirectory && (command != kSetInfo || exchange.request_count_to_close != 1))
    exchange.chain.opened_info.reset();
  const bool is_ipc = IsIpcTree(exchange.chain);
  switch (command) {
    case kNegotiate:
      return CallHandler(exchange, kConnection, ExecuteNegotiate);
    case kSessionSetup:
      return CallHandler(exchange, kConnection, ExecuteSessionSetup);
    case kLogoff:
      return CallHandler(exchange, kSession, ExecuteLogoff);
    case kTreeConnect:
      return CallHandler(exchange, kSession, ExecuteTreeConnect);
    case kTreeDisconnect:
      return CallHandler(exchange, kTree, ExecuteTreeDisconnect);
    case kCreate:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeCreate : ExecuteCreate);
    case kClose:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeClose : ExecuteClose);
    case kFlush:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeFlush : ExecuteFlush);
    case kRead:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeRead : ExecuteRead);
    case kWrite:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeWrite : ExecuteWrite);
    case kLock:
      return CallHandler(exchange, kTree, ExecuteLock);
    case kIoctl:
      return CallHandler(exchange, kTree, ExecuteIoctl);
    case kEcho:
      return CallHandler(exchange, kConnection, ExecuteEcho);
    case kQueryDirectory:
      return CallHandler(exchange, kTree, ExecuteQueryDirectory);
    case kChangeNotify:
      return CallHandler(exchange, kTree, ExecuteChangeNotify);
    case kQueryInfo:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeQueryInfo : ExecuteQueryInfo);
    case kSetInfo:
      return CallHandler(exchange, kTree, is_ipc ? ExecutePipeSetInfo : ExecuteSetInfo);
    case kOplockBreak:
      if (ReadStructure<Le16>(exchange.message, sizeof(Header)) == OplockBreak{}.structure_size) {
        return CallHandler(exchange, kTree, ExecuteOplockAcknowledgement);
      }
      return CallHandler(exchange, kSession, ExecuteLeaseAcknowledgement);
    default:
      return ReturnStatus(Status::kInvalidParameter);
  }
}

}  // namespace godwit::frontend::smb
