#include "fault/recorder/native_codec.h"

#include <array>

#include "fault/recorder/tree_encoding.h"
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
                  (operation.CanSetTime() ? proto::ACCESS_RIGHT_WRITE_ATTRIBUTES : 0) |
                  proto::ACCESS_RIGHT_READ_ATTRIBUTES);
  open.set_share_access(operation.share_access);
  open.set_write_through(operation.is_write_through);
  open.set_fencing_tokens(operation.needs_fencing_tokens);
  open.set_delete_on_close(operation.is_delete_on_close);
  constexpr std::array kDispositions = {proto::OpenRequest::OPEN_IF, proto::OpenRequest::OPEN,
                                        proto::OpenRequest::CREATE,
                                        proto::OpenRequest::OVERWRITE_IF};
  open.set_disposition(kDispositions.at(ToInteger(operation.GetDisposition())));
  if (operation.NamesDirectory()) open.set_kind(proto::OpenRequest::DIRECTORY);
}

void EncodeNewName(const Request& request, proto::RenameRequest& rename) {
  rename.set_handle_id(request.handle_id.number);
  rename.set_new_path(request.path);
  rename.set_replace(request.operation.CanReplace());
}

proto::SetInfoRequest& EncodeSetInfo(const Request& request, proto::Request& message) {
  message.mutable_set_info()->set_handle_id(request.handle_id.number);
  return *message.mutable_set_info();
}

EntryInfo DecodeInfo(const proto::FileInfo& info) {
  return SummarizeEntry(info.size(), WallTime(Duration(info.modification_time())));
}

void DecodeTreeAnswer(const proto::Response& response, Answer& answer) {
  if (response.has_open()) answer.infos[0] = DecodeInfo(response.open().info());
  if (response.has_stat()) answer.infos[0] = DecodeInfo(response.stat());
  for (const auto& entry : response.list().entries()) {
    AddListedEntry(entry.name(), DecodeInfo(entry.info()), answer);
  }
}

auto& EncodeRange(const Request& request, auto& message) {
  message.set_handle_id(request.handle_id.number);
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
  if (request.handle_id.number != 0) close.set_handle_id(request.handle_id.number);
}

}  // namespace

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
      message.mutable_close()->set_handle_id(request.handle_id.number);
      break;
    case OperationKind::kLock:
      EncodeRange(request, *message.mutable_lock()).set_is_exclusive(operation.is_exclusive);
      message.mutable_lock()->set_timeout_ms(operation.timeout_ms);
      break;
    case OperationKind::kUnlock:
      EncodeRange(request, *message.mutable_unlock());
      break;
    case OperationKind::kRead:
    case OperationKind::kReadLarge:
    case OperationKind::kUseOldHandle:
      message.mutable_read()->set_handle_id(request.handle_id.number);
      message.mutable_read()->set_offset(offset);
      message.mutable_read()->set_length(GetReadSize(operation));
      break;
    case OperationKind::kWritePadding:
    case OperationKind::kWrite:
      message.mutable_write()->set_handle_id(request.handle_id.number);
      message.mutable_write()->set_offset(offset);
      message.set_data(EncodeValue(operation.value));
      break;
    case OperationKind::kFlush:
      message.mutable_flush()->set_handle_id(request.handle_id.number);
      break;
    case OperationKind::kRename:
    case OperationKind::kReplace:
      EncodeNewName(request, *message.mutable_rename());
      break;
    case OperationKind::kLink:
      EncodeNewName(request, *message.mutable_hard_link());
      break;
    case OperationKind::kDelete:
      EncodeSetInfo(request, message).set_is_delete_pending(true);
      break;
    case OperationKind::kSetSize:
      EncodeSetInfo(request, message).set_size(offset);
      break;
    case OperationKind::kSetTime:
      EncodeSetInfo(request, message)
          .set_modification_time(EncodeTime(operation.tree.time).time_since_epoch().count());
      break;
    case OperationKind::kStat:
      message.mutable_stat()->set_tree_id(tree_id);
      message.mutable_stat()->set_path(request.path);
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

Answer DecodeAnswer(const Operation& operation, const proto::Response& response) {
  const OperationKind kind = operation.kind;
  Answer answer{.status = static_cast<Status>(response.status()),
                .handle_id = {response.open().handle_id()}};
  // A slot beyond the end of the file has its initial value.
  if (answer.status == Status::kEndOfFile) answer.status = Status::kSuccess;
  // The outcome of a forced close is unknown if a node was silent.
  if (!response.admin().force_close().silent_node_ids().empty()) answer.status = Status::kPending;
  if (answer.status != Status::kSuccess) return answer;
  for (const auto& session : response.admin().inspect().sessions())
    answer.session_id = session.id();
  if (kind == OperationKind::kRead) answer.value = DecodeValue(response.data());
  if (kind == OperationKind::kGet) answer.value = DecodeKeyPair(response.admin().database_list());
  if (operation.object.type == ObjectType::kTree) {
    DecodeTreeAnswer(response, answer);
  } else if (kind == OperationKind::kList) {
    answer.value = DecodeFirstName(response.list());
  }
  const proto::FencingToken& token =
      response.has_open() ? response.open().fencing_token() : response.lock().fencing_token();
  answer.fencing_token = {Generation{token.generation()}, SequenceNumber{token.sequence_number()}};
  return answer;
}

}  // namespace godwit::fault
