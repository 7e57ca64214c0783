// QUERY_INFO.

#include "file_store/names.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/commands/security_descriptor.h"
#include "frontend/smb/wire/extended_attribute_list.h"
#include "frontend/smb/wire/file_summary.h"
#include "frontend/smb/wire/information_classes.h"

namespace godwit::frontend::smb {
namespace {

using files::FileService;

// A response can omit the end of `bytes`, but nothing of its fixed part.
struct Information {
  std::string bytes;
  std::size_t fixed_size = 0;
};

Information EncodeInformation(const WireStructure auto& fixed_part) {
  return {std::string(GetBytes(fixed_part)), sizeof(fixed_part)};
}

Information EncodeInformation(WireStructure auto fixed_part, std::string_view name) {
  const std::string encoded_name = EncodeUtf16(name);
  fixed_part.name_size = ToLe32(encoded_name.size());
  // Windows requires space for the first character, and for the padding that follows it.
  return {std::string(GetBytes(fixed_part)) + encoded_name, AlignTo8(sizeof(fixed_part) + 2)};
}

struct NameInformation {
  Le32 name_size;
};

std::string ToWindowsPath(std::string path) {
  std::ranges::replace(path, '/', '\\');
  return path;
}

// MS-SMB2 3.3.5.20.1
bool HasNormalizedNames(Dialect dialect) {
  return dialect == Dialect::kSmb300 || dialect >= Dialect::kSmb311;
}

// A name in the 8.3 form is its own short name. No other has one.
Result<Information> EncodeShortName(std::string_view name) {
  const auto is_valid_part = [](std::string_view part, std::size_t max_size) {
    return !part.empty() && part.size() <= max_size &&
           std::ranges::all_of(part, [](char character) {
             return character > ' ' &&
                    std::string_view("+,.:;=[]").find(character) == std::string_view::npos;
           });
  };
  const std::size_t period = name.find('.');
  if (!is_valid_part(name.substr(0, period), 8) ||
      (period != std::string_view::npos && !is_valid_part(name.substr(period + 1), 3))) {
    return Fail(Status::kNotSupported);
  }
  return EncodeInformation(NameInformation{}, name);
}

AllInformation DescribeFile(const files::FileInfo& file, const files::HandleInfo& handle,
                            std::uint64_t position) {
  const FileSummary summary = SummarizeFile(file);
  const bool has_pending_link = handle.is_delete_pending && file.link_count > 0;
  return {.basic = {summary.times, summary.attributes},
          .standard = {.allocated_size = file.allocated_size,
                       .size = file.size,
                       .link_count = file.link_count - (has_pending_link ? 1 : 0),
                       .is_delete_pending = handle.is_delete_pending,
                       .is_directory = file.is_directory},
          .inode = file.file_id,
          .access = ToInteger(handle.access & ~files::AccessMask::kBackupIntent),
          .position = position,
          .mode = (handle.is_write_through ? CreateRequest::kWriteThrough : 0) |
                  (handle.is_delete_on_close ? CreateRequest::kDeleteOnClose : 0)};
}

Information EncodeStreams(const std::vector<files::StreamInfo>& streams) {
  Information list;
  std::size_t last_offset = 0;
  for (const files::StreamInfo& stream : streams) {
    PadTo8(list.bytes);
    if (!list.bytes.empty())
      StoreStructure(list.bytes, last_offset, ToLe32(list.bytes.size() - last_offset));
    last_offset = list.bytes.size();
    const StreamInformation entry{.size = stream.size, .allocated_size = stream.allocated_size};
    const Information encoded = EncodeInformation(entry, ":" + stream.name + ":$DATA");
    list.bytes += encoded.bytes;
    list.fixed_size = encoded.fixed_size;
  }
  return list;
}

Task<Result<Information>> QueryFile(Exchange& exchange, FileClass info_class) {
  if (info_class == FileClass::kStream) {
    co_return (co_await exchange.CallOnHandle(&FileService::ListStreams)).map(EncodeStreams);
  }
  if (info_class == FileClass::kEa) {
    const auto size = co_await QueryAttributeListSize(exchange);
    co_return size.map([](Le32 value) { return EncodeInformation(value); });
  }
  const auto file = co_await exchange.QueryInfo();
  if (!file) co_return Fail(file.error());
  const auto handle = exchange.GetHandleInfo();
  if (!handle) co_return Fail(handle.error());

  const OpenState* const open = exchange.FindOpen();  // Null for a snapshot.
  const AllInformation all = DescribeFile(*file, *handle, open != nullptr ? open->position : 0);
  switch (info_class) {
    using enum FileClass;
    case kBasic:
      co_return EncodeInformation(all.basic);
    case kStandard:
      co_return EncodeInformation(all.standard);
    case kInternal:
      co_return EncodeInformation(all.inode);
    case kId:
      co_return EncodeInformation(IdInformation{handle->key.file_system_id, {file->file_id, 0}});
    case kAccess:
      co_return EncodeInformation(all.access);
    case kPosition:
      co_return EncodeInformation(all.position);
    case kMode:
      co_return EncodeInformation(all.mode);
    case kAlignment:
      co_return EncodeInformation(all.alignment);
    case kAll:
      co_return EncodeInformation(all, ToWindowsPath("/" + handle->path));
    case kNormalizedName:
      if (!HasNormalizedNames(exchange.connection.GetNegotiation().GetDialect()))
        co_return Fail(Status::kNotSupported);
      co_return EncodeInformation(NameInformation{}, ToWindowsPath(handle->path));
    case kNetworkOpen:
      co_return EncodeInformation(NetworkOpenInformation{SummarizeFile(*file)});
    case kAttributeTag:
      co_return EncodeInformation(AttributeTagInformation{all.basic.attributes});
    case kCompression:
      co_return EncodeInformation(CompressionInformation{file->size});
    case kAlternateName:
      co_return EncodeShortName(files::GetLastName(handle->path));
    default:
      co_return Fail(kInvalidInfoClass);
  }
}

Task<Result<Information>> QuerySpaceUsage(Exchange& exchange, FileSystemClass info_class) {
  const auto usage = co_await exchange.GetCoreSession().GetOperations().CallOnTree(
      exchange.chain.tree_id, &FileService::GetSpaceUsage);
  if (!usage) co_return Fail(usage.error());
  const std::uint64_t total_count = usage->total_bytes / kAllocationUnitSize;
  const std::uint64_t available_count = usage->available_bytes / kAllocationUnitSize;
  co_return info_class == FileSystemClass::kSize
      ? EncodeInformation(SizeInformation{total_count, available_count})
      : EncodeInformation(FullSizeInformation{total_count, available_count, available_count});
}

Task<Result<Information>> QueryFeatures(Exchange& exchange) {
  using Features = FileSystemAttributeInformation;
  const auto has_attributes = co_await exchange.GetCoreSession().GetOperations().CallOnTree(
      exchange.chain.tree_id, &FileService::HasExtendedAttributes);
  if (!has_attributes) co_return Fail(has_attributes.error());
  const Features features{
      .attributes = Features::kBasicFeatures | (*has_attributes ? Features::kStoredFeatures : 0),
      .max_name_length = files::kMaxNameSize};
  // Applications assume FAT's limits for a file system with any other name.
  co_return EncodeInformation(features, "NTFS");
}

Task<Result<Information>> QueryFileSystem(Exchange& exchange, FileSystemClass info_class) {
  const auto handle = exchange.GetHandleInfo();
  if (!handle) co_return Fail(handle.error());
  switch (info_class) {
    case FileSystemClass::kVolume:
      co_return EncodeInformation(
          VolumeInformation{.serial_number = handle->key.file_system_id},
          exchange.GetCoreSession().GetShareName(*exchange.chain.handle_id));
    case FileSystemClass::kObjectId:
      co_return EncodeInformation(VolumeObjectIdInformation{GetVolumeObjectId(*handle)});
    case FileSystemClass::kSize:
    case FileSystemClass::kFullSize:
      co_return co_await QuerySpaceUsage(exchange, info_class);
    case FileSystemClass::kDevice:
      co_return EncodeInformation(DeviceInformation{});
    case FileSystemClass::kAttribute:
      co_return co_await QueryFeatures(exchange);
    case FileSystemClass::kSectorSize:
      co_return EncodeInformation(SectorSizeInformation{});
    case FileSystemClass::kControl:
      co_return Fail(Status::kInvalidParameter);
  }
  co_return Fail(kInvalidInfoClass);
}

void AppendResponse(Buffer& output, std::string_view bytes) {
  AppendStructure(output,
                  QueryResponse{.output = {kPayloadOffset<QueryResponse>, ToLe32(bytes.size())}});
  output.append(bytes);
}

Task<Status> QuerySecurity(Exchange& exchange, const QueryInfoRequest& request) {
  const auto encoded = co_await QuerySecurityInformation(exchange, request.additional_information);
  if (!encoded) co_return encoded.error();
  const std::string& descriptor = *encoded;
  if (descriptor.size() > request.max_output_size) {
    AppendStructure(exchange.output,
                    BufferTooSmallResponse{.required_size = ToLe32(descriptor.size())});
    co_return kBufferTooSmall;
  }
  AppendResponse(exchange.output, descriptor);
  co_return Status::kSuccess;
}

Task<Status> QueryAttributes(Exchange& exchange, const QueryInfoRequest& request) {
  std::string list;
  const Status status = co_await QueryAttributeList(exchange, request, list);
  if (!list.empty()) AppendResponse(exchange.output, list);
  co_return status;
}

}  // namespace

Task<Status> ExecuteQueryInfo(Exchange& exchange, QueryInfoRequest request) {
  if (!exchange.IsPayloadSizeValid(request.max_output_size)) co_return Status::kInvalidParameter;
  Result<Information> information = Fail(Status::kInvalidParameter);
  switch (request.info_type) {
    case InfoType::kFile:
      if (FileClass{request.info_class} == FileClass::kFullEa)
        co_return co_await QueryAttributes(exchange, request);
      information = co_await QueryFile(exchange, FileClass{request.info_class});
      break;
    case InfoType::kFileSystem:
      information = co_await QueryFileSystem(exchange, FileSystemClass{request.info_class});
      break;
    case InfoType::kSecurity:
      co_return co_await QuerySecurity(exchange, request);
    case InfoType::kQuota:
      co_return Status::kNotSupported;
  }
  if (!information) co_return information.error();
  if (request.max_output_size < information->fixed_size) co_return kInfoLengthMismatch;
  const auto bytes = std::string_view(information->bytes).substr(0, request.max_output_size);
  AppendResponse(exchange.output, bytes);
  co_return bytes.size() < information->bytes.size() ? kBufferOverflow : Status::kSuccess;
}

}  // namespace godwit::frontend::smb
