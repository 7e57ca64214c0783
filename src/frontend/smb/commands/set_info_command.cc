// SET_INFO.

#include "frontend/smb/commands/commands.h"
#include "frontend/smb/commands/file_controls.h"
#include "frontend/smb/commands/security_descriptor.h"
#include "frontend/smb/wire/extended_attribute_list.h"
#include "frontend/smb/wire/file_summary.h"
#include "frontend/smb/wire/information_classes.h"

namespace godwit::frontend::smb {
namespace {

using files::FileService;

// These and 0 leave a time unchanged, and lower values are invalid (MS-FSCC 2.4.7).
constexpr std::int64_t kSuspendTimeUpdates = -1;
constexpr std::int64_t kResumeTimeUpdates = -2;

bool IsValidTime(std::uint64_t time) {
  return static_cast<std::int64_t>(time) >= kResumeTimeUpdates;
}

std::optional<FileTime> ToTimeUpdate(std::uint64_t time) {
  if (static_cast<std::int64_t>(time) <= 0) return std::nullopt;
  return FromWindowsTime(time);
}

Task<Status> SetBasicInformation(Exchange& exchange, std::string_view input) {
  const auto times = ReadStructure<FileTimes>(input);
  const auto attributes = ReadStructure<Le32>(input, offsetof(BasicInformation, attributes));
  if (!attributes) co_return kInfoLengthMismatch;
  if (!std::ranges::all_of(std::bit_cast<std::array<Le64, 4>>(*times), IsValidTime)) {
    co_return Status::kInvalidParameter;
  }
  files::AttributeUpdate update{.access_time = ToTimeUpdate(times->access_time),
                                .modification_time = ToTimeUpdate(times->modification_time),
                                .creation_time = ToTimeUpdate(times->creation_time)};
  if (const auto time = static_cast<std::int64_t>(times->modification_time); time < 0) {
    update.keeps_modification_time = time == kSuspendTimeUpdates;
  }
  if (*attributes != 0) {
    update.is_read_only = (*attributes & kReadOnlyAttribute) != 0;
    update.dos_attributes = files::ToDosAttributes(*attributes);
  }
  co_return co_await exchange.CallOnHandle(&FileService::SetAttributes, update);
}

Task<Status> SetName(Exchange& exchange, FileClass info_class, std::string_view input) {
  const auto information = ReadStructure<RenameInformation>(input);
  if (!information) co_return kInfoLengthMismatch;
  const auto encoded_path = ReadBytes(input, sizeof(*information), information->name_size);
  if (!encoded_path || information->root_directory != 0) co_return Status::kInvalidParameter;
  // Linux 6.12 encrypts the name and its terminator in place, and after a reconnection sends that
  // ciphertext as the name. This status makes it repeat a rename with a new buffer.
  const auto terminator = ReadStructure<Le16>(input, sizeof(*information) + encoded_path->size());
  if (exchange.IsFromLinux() && exchange.is_encrypted && terminator && *terminator != 0)
    co_return Status::kInvalidParameter;
  auto path = DecodeUtf16(*encoded_path);
  if (!path) co_return Status::kObjectNameInvalid;
  if (path->starts_with('\\')) path->erase(0, 1);
  co_return co_await exchange.GetCoreSession().GetOperations().AddName(
      *exchange.chain.handle_id,
      {*path, information->can_replace != 0, /*is_link=*/info_class == FileClass::kLink});
}

Task<Status> SetAttributes(Exchange& exchange, std::string_view input) {
  const auto attributes = ParseAttributeList(input);
  if (!attributes) co_return attributes.error();
  co_return co_await SetAttributeList(exchange, *attributes);
}

// For a deletion between its handle's CREATE and CLOSE. It is answered after the unlink, so it
// needs no intent.
Task<Status> DeleteAndClose(Exchange& exchange) {
  sessions::Session& session = exchange.GetCoreSession();
  ChainState& chain = exchange.chain;
  Status status = co_await session.GetOperations().SetDeletePending(*chain.handle_id, true);
  if (status != Status::kSuccess) co_return status;
  status = co_await session.GetCloser().Close(*chain.handle_id);
  chain.snapshot = {.info = *chain.opened_info};
  // An administrator can have closed it, and has then got the outcome.
  co_return status == Status::kFileClosed ? Status::kUnexpectedIoError : status;
}

Task<Status> SetFileInformation(Exchange& exchange, FileClass info_class, std::string_view input) {
  const auto number = ReadStructure<Le64>(input);
  switch (info_class) {
    using enum FileClass;
    case kBasic:
      co_return co_await SetBasicInformation(exchange, input);
    case kRename:
    case kLink:
      co_return co_await SetName(exchange, info_class, input);
    case kDisposition:
      if (input.empty()) co_return kInfoLengthMismatch;
      if (input.front() != 0 && exchange.chain.opened_info)
        co_return co_await DeleteAndClose(exchange);
      co_return co_await exchange.GetCoreSession().GetOperations().SetDeletePending(
          *exchange.chain.handle_id, input.front() != 0);
    case kEndOfFile:
    case kAllocation: {
      if (!number) co_return kInfoLengthMismatch;
      const auto cached_write = TrackCachedWrite(exchange);
      co_await WaitForCopies(exchange, locking::MakeUnboundedRange(*number));
      co_return co_await exchange.CallOnHandle(
          info_class == kEndOfFile ? &FileService::SetSize : &FileService::SetAllocationSize,
          *number);
    }
    case kPosition:
      if (!number) co_return kInfoLengthMismatch;
      exchange.FindOpen()->position = *number;
      co_return Status::kSuccess;
    case kFullEa:
      co_return co_await SetAttributes(exchange, input);
    case kMode:
    case kShortName:
    case kValidDataLength:
      co_return Status::kNotSupported;
    default:
      co_return kInvalidInfoClass;
  }
}

}  // namespace

Task<Status> ExecuteSetInfo(Exchange& exchange, SetInfoRequest request) {
  const auto input = ReadBytes(exchange.message, request.input_offset, request.input_size);
  if (!input || !exchange.IsPayloadSizeValid(input->size())) co_return Status::kInvalidParameter;
  AppendStructure(exchange.output, SetInfoResponse{});
  const auto change = exchange.BeginChange();
  if (request.info_type == InfoType::kSecurity) {
    co_return co_await SetSecurityInformation(exchange, request.additional_information, *input);
  }
  if (request.info_type != InfoType::kFile) co_return Status::kNotSupported;
  co_return co_await SetFileInformation(exchange, FileClass{request.info_class}, *input);
}

}  // namespace godwit::frontend::smb
