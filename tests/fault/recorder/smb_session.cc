#include "fault/recorder/smb_session.h"

#include <algorithm>

#include "fault/recorder/tree_encoding.h"
#include "fault/recorder/value_encoding.h"
#include "files/types.h"
#include "platform/tls/random.h"

namespace godwit::fault {
namespace {

namespace smb = frontend::smb;
using files::AccessMask;
using files::LockElement;
using smb::Command;
using smb::kPayloadOffset;

// SMB has no heartbeat, so TCP has to detect a silent host, and well before P3's deadline.
constexpr std::chrono::seconds kTcpUserTimeout = 6s;

// The fixed part of FileDirectoryInformation.
struct DirectoryEntry {
  static constexpr std::uint8_t kInfoClass = 1;

  smb::Le32 next_offset;
  smb::Le32 file_index;
  smb::FileTimes times;
  smb::Le64 size;
  smb::Le64 allocated_size;
  smb::Le32 attributes;
  smb::Le32 name_size;
};

smb::FileId ToFileId(HandleId id) { return {id.persistent_number, id.number}; }

EntryInfo DecodeInfo(const auto& info) {
  return SummarizeEntry(info.size, smb::ToWallTime(info.times.modification_time));
}

platform::Endpoint SelectNativeAddress(const client::Configuration& configuration,
                                       std::optional<NodeId> node) {
  const auto select_random = [](const auto& range) {
    return *std::next(range.begin(), platform::GenerateRandomInteger() % range.size());
  };
  if (node) return configuration.node_addresses.at(*node);
  return configuration.public_addresses.empty() ? select_random(configuration.node_addresses).second
                                                : select_random(configuration.public_addresses);
}

std::string EncodePath(std::string path) {
  std::ranges::replace(path, '/', '\\');
  return smb::EncodeUtf16(path);
}

smb::CreateRequest EncodeOpen(const Operation& operation) {
  AccessMask access = AccessMask::kReadAttributes;
  if ((operation.access & kReadAccess) != 0) access = access | AccessMask::kReadData;
  if ((operation.access & kWriteAccess) != 0) access = access | AccessMask::kWriteData;
  if ((operation.access & kDeleteAccess) != 0) access = access | AccessMask::kDelete;
  if (operation.CanSetTime()) access = access | AccessMask::kWriteAttributes;
  using enum files::Disposition;
  constexpr std::array kDispositions = {kOpenIf, kOpen, kCreate, kOverwriteIf};
  return {.access = ToInteger(access),
          .share_access = operation.share_access,
          .disposition = ToInteger(kDispositions.at(ToInteger(operation.GetDisposition()))),
          .options = (operation.NamesDirectory() ? smb::CreateRequest::kDirectory : 0) |
                     (operation.is_write_through ? smb::CreateRequest::kWriteThrough : 0) |
                     (operation.is_delete_on_close ? smb::CreateRequest::kDeleteOnClose : 0)};
}

std::uint32_t GetLockFlags(const Operation& operation) {
  if (operation.kind == OperationKind::kUnlock) return LockElement::kUnlock;
  return (operation.is_exclusive ? LockElement::kExclusive : LockElement::kShared) |
         (operation.timeout_ms == 0 ? LockElement::kFailImmediately : 0);
}

// A listing of a kRenamedFile that is concurrent with a rename may contain both names or neither.
void DecodeListing(Object object, std::string_view entries, Answer& answer) {
  while (true) {
    const DirectoryEntry entry = smb::ReadStructure<DirectoryEntry>(entries).value();
    const std::string name =
        smb::DecodeUtf16(entries.substr(sizeof(entry), entry.name_size)).value();
    if (name != "." && name != "..") {
      if (object.type == ObjectType::kTree) {
        AddListedEntry(name, DecodeInfo(entry), answer);
      } else if (!answer.value) {
        answer.value = DecodeName(name);
      }
    }
    if (entry.next_offset == 0) return;
    entries = entries.substr(entry.next_offset);
  }
}

}  // namespace

Task<Answer> SmbSession::SendRequest(Request request) {
  Answer answer{.node = node_.value_or(NodeId{})};
  while (is_channel_busy_) co_await channel_release_.Wait();
  is_channel_busy_ = true;
  answer.status = co_await ExecuteOperation(request, answer);
  is_channel_busy_ = false;
  channel_release_.NotifyOne();
  co_return answer;
}

Task<Status> SmbSession::ExecuteOperation(Request& request, Answer& answer) {
  switch (request.operation.kind) {
    case OperationKind::kConnect:
      co_return co_await ConnectShare();
    case OperationKind::kLogOff:
      co_return co_await channel_->ExecuteRequest(Command::kLogoff, smb::EmptyBody{});
    case OperationKind::kOpen:
      co_return co_await OpenFile(EncodeOpen(request.operation), request.path, answer);
    case OperationKind::kClose:
      co_return co_await CloseFile(request.handle_id);
    case OperationKind::kLock:
    case OperationKind::kUnlock:
      co_return co_await ChangeLock(request);
    case OperationKind::kRead:
    case OperationKind::kUseOldHandle:
      co_return co_await ReadSlot(request, answer);
    case OperationKind::kWrite:
    case OperationKind::kWritePadding:
      co_return co_await WriteSlot(request);
    case OperationKind::kFlush:
      co_return co_await channel_->ExecuteRequest(
          Command::kFlush, smb::FlushRequest{.file_id = ToFileId(request.handle_id)});
    case OperationKind::kRename:
    case OperationKind::kReplace:
      co_return co_await AssignName(request, smb::FileClass::kRename);
    case OperationKind::kLink:
      co_return co_await AssignName(request, smb::FileClass::kLink);
    case OperationKind::kSetSize:
      co_return co_await SetInformation(request.handle_id, smb::FileClass::kEndOfFile,
                                        smb::GetBytes(smb::Le64(GetOffset(request.operation))));
    case OperationKind::kSetTime:
      co_return co_await SetTime(request);
    case OperationKind::kStat:
      co_return co_await StatPath(request, answer);
    case OperationKind::kDelete:
      co_return co_await SetInformation(request.handle_id, smb::FileClass::kDisposition, "\1");
    case OperationKind::kList:
      co_return co_await ListDirectory(request, answer);
    default:
      co_return Status::kNotSupported;
  }
}

Task<Status> SmbSession::ConnectShare() {
  channel_.emplace(loop_, SelectServer(),
                   platform::ConnectionOptions{.user_timeout = kTcpUserTimeout});
  const Status status =
      co_await channel_->ConnectShare({configuration_.user, configuration_.password}, share_);
  co_return status == Status::kSessionLost ? Status::kRetry : status;
}

platform::Endpoint SmbSession::SelectServer() const {
  const platform::Endpoint address = SelectNativeAddress(configuration_, node_);
  return *platform::Endpoint::Parse(address.GetAddress(),
                                    port_ != 0 ? port_ : address.GetPort() + 1);
}

Task<Status> SmbSession::OpenFile(smb::CreateRequest create, std::string path, Answer& answer) {
  const std::string name = EncodePath(std::move(path));
  create.path = {kPayloadOffset<smb::CreateRequest>, smb::ToLe16(name.size())};
  const Status status = co_await channel_->ExecuteRequest(Command::kCreate, create, name);
  if (status != Status::kSuccess) co_return status;
  const auto response = channel_->GetResponseBody<smb::CreateResponse>();
  answer.handle_id = {response.file_id.volatile_id, response.file_id.persistent_id};
  answer.infos[0] = DecodeInfo(response.summary);
  co_return status;
}

Task<Status> SmbSession::CloseFile(HandleId handle_id) {
  return channel_->ExecuteRequest(Command::kClose,
                                  smb::CloseRequest{.file_id = ToFileId(handle_id)});
}

Task<Status> SmbSession::ChangeLock(Request& request) {
  const Operation& operation = request.operation;
  const smb::LockRequest lock{.element_count = 1, .file_id = ToFileId(request.handle_id)};
  const smb::LockRequestElement element{GetOffset(operation), operation.slot_count * kSlotSize,
                                        GetLockFlags(operation)};
  return channel_->ExecuteRequest(Command::kLock, lock, smb::GetBytes(element), [this, &request] {
    request.queued_handler();
    if (request.operation.should_cancel) channel_->CancelRequest();
  });
}

Task<Status> SmbSession::ReadSlot(const Request& request, Answer& answer) {
  const smb::ReadRequest read{.length = sizeof(Value),
                              .offset = GetOffset(request.operation),
                              .file_id = ToFileId(request.handle_id)};
  const Status status = co_await channel_->ExecuteRequest(Command::kRead, read);
  if (status == Status::kSuccess) {
    const auto data = channel_->GetResponseBody<smb::ReadResponse>().data;
    answer.value = DecodeValue(data.ReadFrom(channel_->GetResponse()).value());
  }
  // A slot beyond the end of the file has its initial value.
  co_return status == Status::kEndOfFile ? Status::kSuccess : status;
}

Task<Status> SmbSession::WriteSlot(const Request& request) {
  const smb::WriteRequest write{.data = {kPayloadOffset<smb::WriteRequest>, sizeof(Value)},
                                .offset = GetOffset(request.operation),
                                .file_id = ToFileId(request.handle_id)};
  return channel_->ExecuteRequest(Command::kWrite, write, EncodeValue(request.operation.value));
}

Task<Status> SmbSession::AssignName(const Request& request, smb::FileClass info_class) {
  const std::string name = EncodePath(request.path);
  std::string input;
  smb::AppendStructure(input, smb::RenameInformation{.can_replace = request.operation.CanReplace(),
                                                     .name_size = smb::ToLe32(name.size())});
  input.append(name);
  return SetInformation(request.handle_id, info_class, input);
}

Task<Status> SmbSession::SetTime(const Request& request) {
  const smb::BasicInformation input{
      .times = {.modification_time = smb::ToFileTime(EncodeTime(request.operation.tree.time))}};
  return SetInformation(request.handle_id, smb::FileClass::kBasic, smb::GetBytes(input));
}

Task<Status> SmbSession::SetInformation(HandleId handle_id, smb::FileClass info_class,
                                        std::string_view input) {
  const smb::SetInfoRequest set_info{.info_type = smb::InfoType::kFile,
                                     .info_class = ToInteger(info_class),
                                     .input_size = smb::ToLe32(input.size()),
                                     .input_offset = kPayloadOffset<smb::SetInfoRequest>,
                                     .file_id = ToFileId(handle_id)};
  return channel_->ExecuteRequest(Command::kSetInfo, set_info, input);
}

Task<Status> SmbSession::StatPath(const Request& request, Answer& answer) {
  const smb::CreateRequest create{.access = ToInteger(AccessMask::kReadAttributes),
                                  .share_access = kAllAccess,
                                  .disposition = ToInteger(files::Disposition::kOpen)};
  const Status status = co_await OpenFile(create, request.path, answer);
  if (status != Status::kSuccess) co_return status;
  co_return co_await CloseFile(answer.handle_id);
}

Task<Status> SmbSession::ListDirectory(const Request& request, Answer& answer) {
  const smb::CreateRequest create{.access = ToInteger(AccessMask::kReadData),
                                  .share_access = kAllAccess,
                                  .disposition = ToInteger(files::Disposition::kOpen),
                                  .options = smb::CreateRequest::kDirectory};
  Answer open{};
  Status status = co_await OpenFile(create, request.path, open);
  if (status != Status::kSuccess) co_return status;
  const smb::QueryDirectoryRequest query{.info_class = DirectoryEntry::kInfoClass,
                                         .file_id = ToFileId(open.handle_id),
                                         .max_output_size = 4096};
  status = co_await channel_->ExecuteRequest(Command::kQueryDirectory, query);
  if (status == Status::kSuccess) {
    const auto output = channel_->GetResponseBody<smb::QueryResponse>().output;
    DecodeListing(request.operation.object, output.ReadFrom(channel_->GetResponse()).value(),
                  answer);
  }
  const Status close_status = co_await CloseFile(open.handle_id);
  co_return status == Status::kSuccess ? close_status : status;
}

}  // namespace godwit::fault
