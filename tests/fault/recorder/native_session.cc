#include "fault/recorder/native_session.h"

#include <array>

#include "client/file.h"
#include "fault/recorder/value_encoding.h"
#include "platform/tls/random.h"

namespace godwit::fault {
namespace {

constexpr char kDatabase[] = "fault-test";
constexpr std::array kKeySuffixes = {"first", "second"};

Value DecodeKeyPair(const proto::DatabaseListResponse& list) {
  if (list.entries().empty()) return {};
  if (list.entries_size() != 2 || list.entries(0).value() != list.entries(1).value()) {
    return kMalformedValue;
  }
  return DecodeValue(list.entries(0).value());
}

// A listing that is concurrent with a rename may contain both names or neither.
Value DecodeFirstName(const proto::ListResponse& list) {
  return list.entries().empty() ? Value{} : DecodeName(list.entries(0).name());
}

void EncodeOpen(const Request& request, std::uint32_t tree_id, proto::OpenRequest& open) {
  const Operation& operation = request.operation;
  open.set_tree_id(tree_id);
  open.set_path(request.path);
  open.set_access((operation.access & (kReadAccess | kWriteAccess)) |
                  ((operation.access & kDeleteAccess) != 0 ? proto::ACCESS_RIGHT_DELETE : 0) |
                  proto::ACCESS_RIGHT_READ_ATTRIBUTES);
  open.set_share_access(operation.share_access);
  open.set_write_through(operation.is_write_through);
  open.set_fencing_tokens(operation.needs_fencing_tokens);
  open.set_delete_on_close(operation.is_delete_on_close);
  if (!operation.object.HasChangingName()) open.set_disposition(proto::OpenRequest::OPEN_IF);
}

auto& EncodeRange(const Request& request, auto& message) {
  message.set_handle_id(request.handle_id);
  auto& range = *message.add_ranges();
  range.set_offset(GetOffset(request.operation));
  range.set_length(request.operation.slot_count * kSlotSize);
  return range;
}

void EncodeCommit(const Request& request, proto::DatabaseCommitRequest& commit) {
  commit.set_transaction_id(platform::GenerateRandomBytes(16));
  commit.set_database(kDatabase);
  for (const char* suffix : kKeySuffixes) {
    auto& comparison = *commit.add_comparisons();
    comparison.set_key(request.path + suffix);
    if (request.expected_value != Value{})
      comparison.set_value(EncodeValue(request.expected_value));
    auto& put = *commit.add_puts();
    put.set_key(request.path + suffix);
    put.set_value(EncodeValue(request.operation.value));
  }
}

void EncodeInspection(const Request& request, const std::string& share,
                      proto::InspectRequest& inspect) {
  inspect.set_subject(proto::InspectRequest::HANDLES);
  inspect.mutable_file()->set_share(share);
  inspect.mutable_file()->set_path(request.path);
}

void EncodeForcedClose(const Request& request, proto::ForceCloseRequest& close) {
  close.set_session_id(request.session_id);
  if (request.handle_id != 0) close.set_handle_id(request.handle_id);
}

proto::Request EncodeRequest(const Request& request, const std::string& share,
                             std::uint32_t tree_id) {
  const Operation& operation = request.operation;
  const std::uint64_t offset = GetOffset(operation);
  proto::Request message;
  switch (operation.kind) {
    case OperationKind::kNone:
    case OperationKind::kConnect:
      message.mutable_echo();
      break;
    case OperationKind::kLogOff:
      message.mutable_logoff();
      break;
    case OperationKind::kOpen:
      EncodeOpen(request, tree_id, *message.mutable_open());
      break;
    case OperationKind::kClose:
      message.mutable_close()->set_handle_id(request.handle_id);
      break;
    case OperationKind::kLock:
      EncodeRange(request, *message.mutable_lock()).set_is_exclusive(operation.is_exclusive);
      message.mutable_lock()->set_timeout_ms(operation.timeout_ms);
      break;
    case OperationKind::kUnlock:
      EncodeRange(request, *message.mutable_unlock());
      break;
    case OperationKind::kRead:
      message.mutable_read()->set_handle_id(request.handle_id);
      message.mutable_read()->set_offset(offset);
      message.mutable_read()->set_length(sizeof(Value));
      break;
    case OperationKind::kWritePadding:
    case OperationKind::kWrite:
      message.mutable_write()->set_handle_id(request.handle_id);
      message.mutable_write()->set_offset(offset);
      message.set_data(EncodeValue(operation.value));
      break;
    case OperationKind::kFlush:
      message.mutable_flush()->set_handle_id(request.handle_id);
      break;
    case OperationKind::kRename:
    case OperationKind::kReplace:
      message.mutable_rename()->set_handle_id(request.handle_id);
      message.mutable_rename()->set_new_path(request.path);
      message.mutable_rename()->set_replace(operation.kind == OperationKind::kReplace);
      break;
    case OperationKind::kDelete:
      message.mutable_set_info()->set_handle_id(request.handle_id);
      message.mutable_set_info()->set_is_delete_pending(true);
      break;
    case OperationKind::kList:
      message.mutable_list()->set_tree_id(tree_id);
      message.mutable_list()->set_path(request.path);
      break;
    case OperationKind::kGet:
      message.mutable_admin()->mutable_database_list()->set_database(kDatabase);
      message.mutable_admin()->mutable_database_list()->set_prefix(request.path);
      break;
    case OperationKind::kCommit:
      EncodeCommit(request, *message.mutable_admin()->mutable_database_commit());
      break;
    case OperationKind::kFindSession:
      EncodeInspection(request, share, *message.mutable_admin()->mutable_inspect());
      break;
    case OperationKind::kForceClose:
      EncodeForcedClose(request, *message.mutable_admin()->mutable_force_close());
      break;
  }
  return message;
}

Answer DecodeAnswer(OperationKind kind, const proto::Response& response) {
  Answer answer{.status = static_cast<Status>(response.status()),
                .handle_id = response.open().handle_id()};
  // A slot beyond the end of the file has its initial value.
  if (kind == OperationKind::kRead && answer.status == Status::kEndOfFile) {
    answer.status = Status::kSuccess;
  }
  // The outcome of a forced close is unknown if a node was silent.
  if (!response.admin().force_close().silent_node_ids().empty()) answer.status = Status::kPending;
  if (answer.status != Status::kSuccess) return answer;
  for (const auto& session : response.admin().inspect().sessions())
    answer.session_id = session.id();
  if (kind == OperationKind::kRead) answer.value = DecodeValue(response.data());
  if (kind == OperationKind::kGet) answer.value = DecodeKeyPair(response.admin().database_list());
  if (kind == OperationKind::kList) answer.value = DecodeFirstName(response.list());
  const proto::FencingToken& token =
      response.has_open() ? response.open().fencing_token() : response.lock().fencing_token();
  answer.fencing_token = {Generation{token.generation()}, SequenceNumber{token.sequence_number()}};
  return answer;
}

}  // namespace

Task<Answer> NativeSession::SendRequest(Request request) {
  const Operation& operation = request.operation;
  std::optional<client::Call> call;
  client::CallOptions options{.queued_handler = [&] {
    request.queued_handler();
    if (operation.should_cancel) call->Cancel();
  }};
  // The epoch keeps the library from repeating the request in a new session. A commit is repeated,
  // with its transaction ID, which tests that it is applied once.
  if (operation.kind != OperationKind::kCommit) options.handle = {request.handle_id, epoch_};
  call.emplace(session_, EncodeRequest(request, share_, tree_id_), std::move(options));
  Answer answer = DecodeAnswer(operation.kind, co_await *call);
  answer.node = session_.GetNodeId().value_or(NodeId{});
  co_return answer;
}

}  // namespace godwit::fault
