#include "fault/recorder/native_session.h"

#include "client/file.h"
#include "fault/recorder/native_codec.h"

namespace godwit::fault {

Task<Answer> NativeSession::SendRequest(Request request) {
  const Operation& operation = request.operation;
  std::optional<client::Call> call;
  client::CallOptions options{.queued_handler = [&] {
    request.queued_handler();
    if (operation.should_cancel) call->Cancel();
  }};
  // The epoch keeps the library from repeating the request in a new session. A commit is repeated,
  // with its transaction ID, which tests that it is applied once.
  if (operation.kind != OperationKind::kCommit) options.handle = {request.handle_id.number, epoch_};
  call.emplace(session_, EncodeRequest(request, share_, tree_id_), std::move(options));
  Answer answer = DecodeAnswer(operation, co_await *call);
  answer.node = session_.GetNodeId().value_or(NodeId{});
  co_return answer;
}

}  // namespace godwit::fault
