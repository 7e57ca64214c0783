#include "fault/recorder/smb_codec.h"

#include <algorithm>

#include "base/check.h"
#include "fault/recorder/tree_encoding.h"
#include "fault/recorder/value_encoding.h"
#include "file_store/types.h"
#include "frontend/smb/wire/information_classes.h"

namespace godwit::fault {
namespace {

namespace smb = frontend::smb;
using bench::SmbCompound;
using files::AccessMask;
using files::LockElement;
using smb::Command;
using smb::FileClass;
using smb::kPayloadOffset;

constexpr std::uint32_t kMaxListingSize = 4096;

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

smb::FileId GetFileId(const Request& request) {
  return {request.handle_id.number, request.handle_id.volatile_number};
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

SmbCompound EncodeCreate(smb::CreateRequest create, const std::string& path) {
  const std::string name = EncodePath(path);
  create.path = {kPayloadOffset<smb::CreateRequest>, smb::ToLe16(name.size())};
  return {Command::kCreate, create, name};
}

SmbCompound EncodeStatOrListing(const Request& request) {
  const bool is_listing = request.operation.kind == OperationKind::kList;
  SmbCompound compound = EncodeCreate(
      {.access = ToInteger(is_listing ? AccessMask::kReadData : AccessMask::kReadAttributes),
       .share_access = kAllAccess,
       .disposition = ToInteger(files::Disposition::kOpen),
       .options = is_listing ? smb::CreateRequest::kDirectory : 0},
      request.path);
  if (is_listing) {
    const smb::QueryDirectoryRequest query{.info_class = DirectoryEntry::kInfoClass,
                                           .file_id = bench::kRelatedFileId,
                                           .max_output_size = kMaxListingSize};
    compound.AddRequest(Command::kQueryDirectory, query, {}, kMaxListingSize);
  }
  compound.AddRequest(Command::kClose, smb::CloseRequest{.file_id = bench::kRelatedFileId});
  return compound;
}

std::uint32_t GetLockFlags(const Operation& operation) {
  if (operation.kind == OperationKind::kUnlock) return LockElement::kUnlock;
  return (operation.is_exclusive ? LockElement::kExclusive : LockElement::kShared) |
         (operation.timeout_ms == 0 ? LockElement::kFailImmediately : 0);
}

SmbCompound EncodeLock(const Request& request) {
  const Operation& operation = request.operation;
  const smb::LockRequestElement element{GetOffset(operation), operation.slot_count * kSlotSize,
                                        GetLockFlags(operation)};
  return {Command::kLock, smb::LockRequest{.element_count = 1, .file_id = GetFileId(request)},
          smb::GetBytes(element)};
}

SmbCompound EncodeRead(const Request& request) {
  const smb::ReadRequest read{.length = GetReadSize(request.operation),
                              .offset = GetOffset(request.operation),
                              .file_id = GetFileId(request)};
  return {Command::kRead, read, {}, read.length};
}

SmbCompound EncodeWrite(const Request& request) {
  const smb::WriteRequest write{.data = {kPayloadOffset<smb::WriteRequest>, sizeof(Value)},
                                .offset = GetOffset(request.operation),
                                .file_id = GetFileId(request)};
  return {Command::kWrite, write, EncodeValue(request.operation.value)};
}

SmbCompound EncodeSetInfo(const Request& request, FileClass info_class, std::string_view input) {
  const smb::SetInfoRequest set_info{.info_type = smb::InfoType::kFile,
                                     .info_class = ToInteger(info_class),
                                     .input_size = smb::ToLe32(input.size()),
                                     .input_offset = kPayloadOffset<smb::SetInfoRequest>,
                                     .file_id = GetFileId(request)};
  return {Command::kSetInfo, set_info, input};
}

SmbCompound EncodeNewName(const Request& request, FileClass info_class) {
  const std::string name = EncodePath(request.path);
  std::string input;
  smb::AppendStructure(input, smb::RenameInformation{.can_replace = request.operation.CanReplace(),
                                                     .name_size = smb::ToLe32(name.size())});
  return EncodeSetInfo(request, info_class, input + name);
}

SmbCompound EncodeSetTime(const Request& request) {
  const smb::BasicInformation input{
      .times = {.modification_time = ToWindowsTime(EncodeTime(request.operation.tree.time))}};
  return EncodeSetInfo(request, FileClass::kBasic, smb::GetBytes(input));
}

EntryInfo DecodeInfo(const auto& info) {
  return SummarizeEntry(info.size, FromWindowsTime(info.times.modification_time).ToWallTime());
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

SmbCompound EncodeCompound(const Request& request) {
  using enum OperationKind;
  const Operation& operation = request.operation;
  switch (operation.kind) {
    case kOpen:
      return EncodeCreate(EncodeOpen(operation), request.path);
    case kClose:
      return {Command::kClose, smb::CloseRequest{.file_id = GetFileId(request)}};
    case kLock:
    case kUnlock:
      return EncodeLock(request);
    case kRead:
    case kReadLarge:
    case kUseOldHandle:
      return EncodeRead(request);
    case kWrite:
    case kWritePadding:
      return EncodeWrite(request);
    case kFlush:
      return {Command::kFlush, smb::FlushRequest{.file_id = GetFileId(request)}};
    case kRename:
    case kReplace:
      return EncodeNewName(request, FileClass::kRename);
    case kLink:
      return EncodeNewName(request, FileClass::kLink);
    case kSetSize:
      return EncodeSetInfo(request, FileClass::kEndOfFile,
                           smb::GetBytes(smb::Le64(GetOffset(operation))));
    case kSetTime:
      return EncodeSetTime(request);
    case kDelete:
      return EncodeSetInfo(request, FileClass::kDisposition, "\1");
    case kStat:
    case kList:
      return EncodeStatOrListing(request);
    default:
      GODWIT_CHECK(operation.kind == kLogOff, "SMB has no {} request", GetKindName(operation.kind));
      return {Command::kLogoff, smb::EmptyBody{}};
  }
}

Answer DecodeAnswer(const Operation& operation, const bench::SmbResponses& responses) {
  using enum OperationKind;
  for (const bench::SmbResponse& response : responses) {
    // A slot beyond the end of the file has its initial value.
    if (response.status == Status::kEndOfFile) return {Status::kSuccess};
    if (response.status != Status::kSuccess) return {response.status};
  }
  Answer answer{Status::kSuccess};
  if (operation.kind == kOpen || operation.kind == kStat) {
    const auto create = responses[0].GetBody<smb::CreateResponse>();
    answer.handle_id = {create.file_id.persistent_id, create.file_id.volatile_id};
    answer.infos[0] = DecodeInfo(create.summary);
  } else if (operation.kind == kRead) {
    const auto data = responses[0].GetBody<smb::ReadResponse>().data;
    answer.value = DecodeValue(data.ReadFrom(responses[0].message).value());
  } else if (operation.kind == kList) {
    const auto output = responses[1].GetBody<smb::QueryResponse>().output;
    DecodeListing(operation.object, output.ReadFrom(responses[1].message).value(), answer);
  }
  return answer;
}

}  // namespace godwit::fault
