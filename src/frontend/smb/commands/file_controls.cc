#include "frontend/smb/commands/file_controls.h"

#include <limits>
#include <ranges>

#include <absl/time/time.h>

#include "frontend/smb/wire/file_summary.h"

namespace godwit::frontend::smb {
namespace {

using files::FileService;

enum class FileControlCode : std::uint32_t {
  kGetCompression = 0x0009003C,
  kGetObjectId = 0x0009009C,
  kGetReparsePoint = 0x000900A8,
  kCreateOrGetObjectId = 0x000900C0,
  kSetSparse = 0x000900C4,
  kQueryAllocatedRanges = 0x000940CF,
  kSetZeroData = 0x000980C8,
  kSetCompression = 0x0009C040,
  kRequestResumeKey = 0x00140078,
  kRequestResiliency = 0x001401D4,
  kEnumerateSnapshots = 0x00144064,
  kCopyChunks = 0x001440F2,
  kCopyChunksToWritable = 0x001480F2,
};

constexpr std::uint64_t kMaxOffset = std::numeric_limits<std::int64_t>::max();
constexpr std::uint64_t kMaxLinuxFallocateSize = 1 << 20;
constexpr std::uint16_t kNoCompression = 0;

struct ObjectIdBuffer {
  ObjectId object_id;
  ObjectId birth_volume_id;
  ObjectId birth_object_id;
  ObjectId domain_id;
};

struct AllocatedRange {
  Le64 offset;
  Le64 length;
};

struct ZeroDataInformation {
  Le64 offset;
  Le64 end_offset;
};

struct SnapshotArray {
  Le32 snapshot_count;
  Le32 returned_count;
  Le32 byte_count;
};

Status SetOutput(FileControl& control, const WireStructure auto& value) {
  if (control.max_output_size < sizeof(value)) return Status::kInvalidParameter;
  AppendStructure(control.output, value);
  return Status::kSuccess;
}

// Explorer asks for the ID of everything that it opens, so the ID is derived and not stored. The
// creation time separates the files that have had one inode number.
Task<Status> GetObjectId(FileControl& control) {
  const auto info = co_await control.exchange.QueryInfo();
  if (!info) co_return info.error();
  const auto handle = control.exchange.GetHandleInfo();
  if (!handle) co_return handle.error();
  const ObjectId id{info->inode, ToWindowsTime(info->creation_time)};
  co_return SetOutput(control, ObjectIdBuffer{id, GetVolumeObjectId(*handle), id});
}

Task<Status> SetSparse(FileControl& control) {
  const bool is_sparse = control.input.empty() || control.input.front() != 0;
  return control.exchange.CallOnHandle(&FileService::SetAttributes,
                                       files::AttributeUpdate{.is_sparse = is_sparse});
}

Task<Status> QueryAllocatedRanges(FileControl& control) {
  const auto query = ReadStructure<AllocatedRange>(control.input);
  if (!query || query->offset > kMaxOffset || query->length > kMaxOffset - query->offset) {
    co_return Status::kInvalidParameter;
  }
  const std::size_t max_count = control.max_output_size / sizeof(AllocatedRange);
  // Linux's fallocate sends this query for at most 1 MiB, and then writes one buffer of zeros to
  // each hole. Encryption overwrites that buffer, so all but its first write would store
  // ciphertext.
  if (control.exchange.IsFromLinux() && control.exchange.is_encrypted && max_count > 1 &&
      query->length <= kMaxLinuxFallocateSize) {
    co_return Status::kNotSupported;
  }
  const auto ranges = co_await control.exchange.CallOnHandle(
      &FileService::ListAllocatedRanges, locking::ByteRange{query->offset, query->length},
      max_count + 1);
  if (!ranges) co_return ranges.error();
  for (const locking::ByteRange range : *ranges | std::views::take(max_count)) {
    AppendStructure(control.output, AllocatedRange{range.offset, range.length});
  }
  if (ranges->size() <= max_count) co_return Status::kSuccess;
  co_return max_count == 0 ? kBufferTooSmall : kBufferOverflow;
}

Task<Status> SetZeroData(FileControl& control) {
  const auto range = ReadStructure<ZeroDataInformation>(control.input);
  if (!range || range->offset > range->end_offset || range->end_offset > kMaxOffset) {
    co_return Status::kInvalidParameter;
  }
  const locking::ByteRange zeroed_range{range->offset, range->end_offset - range->offset};
  const auto cached_write = TrackCachedWrite(control.exchange);
  co_await WaitForCopies(control.exchange, zeroed_range);
  co_return co_await control.exchange.CallOnHandle(&FileService::ZeroRange, zeroed_range);
}

Task<Status> RequestResiliency(const FileControl& control) {
  const auto request = ReadStructure<std::array<Le32, 2>>(control.input);
  if (!request) co_return Status::kInvalidParameter;
  const Exchange& exchange = control.exchange;
  co_return co_await exchange.GetCoreSession().GetDurableOpener().MakeResilient(
      *exchange.chain.handle_id, std::chrono::milliseconds(request->front().value()));
}

// A client first asks with a buffer that only has space for the size (MS-SMB2 3.3.5.15.1).
Task<Status> EnumerateSnapshots(FileControl& control) {
  constexpr std::size_t kMinOutputSize = 16;
  if (control.max_output_size < kMinOutputSize) co_return Status::kInvalidParameter;
  const auto times = co_await control.exchange.GetCoreSession().GetOperations().CallOnTree(
      control.exchange.chain.tree_id, &FileService::ListVersions);
  if (!times) co_return times.error();
  // A client that asks with its largest buffer would show nothing, so it gets the newest labels.
  constexpr std::size_t kLargeOutputSize = 32 << 10;
  constexpr std::size_t kLabelSize = 50;
  std::size_t count = times->size();
  if (control.max_output_size >= kLargeOutputSize)
    count = std::min(count, (control.max_output_size - kMinOutputSize) / kLabelSize);
  std::string labels;
  for (const files::VersionTime time : std::span(*times).first(count)) {
    labels += absl::FormatTime(files::kVersionLabelFormat,
                               absl::FromUnixSeconds(time.time_since_epoch().count()),
                               absl::UTCTimeZone());
    labels += '\0';
  }
  const std::string encoded = EncodeUtf16(labels + '\0');
  const bool fits = sizeof(SnapshotArray) + encoded.size() <= control.max_output_size;
  AppendStructure(control.output,
                  SnapshotArray{ToLe32(count), ToLe32(fits ? count : 0), ToLe32(encoded.size())});
  if (fits) control.output += encoded;
  control.output.resize(std::max(control.output.size(), kMinOutputSize));
  co_return Status::kSuccess;
}

Status SetCompression(const FileControl& control) {
  const auto format = ReadStructure<Le16>(control.input);
  if (!format) return Status::kInvalidParameter;
  return *format == kNoCompression ? Status::kSuccess : Status::kNotSupported;
}

}  // namespace

Task<Status> ExecuteFileControl(std::uint32_t control_code, FileControl& control) {
  switch (FileControlCode{control_code}) {
    using enum FileControlCode;
    case kGetCompression:
      co_return SetOutput(control, Le16(kNoCompression));
    case kSetCompression:
      co_return SetCompression(control);
    case kGetObjectId:
    case kCreateOrGetObjectId:
      co_return co_await GetObjectId(control);
    case kGetReparsePoint:
      co_return kNotAReparsePoint;
    case kSetSparse:
      co_return co_await SetSparse(control);
    case kQueryAllocatedRanges:
      co_return co_await QueryAllocatedRanges(control);
    case kSetZeroData:
      co_return co_await SetZeroData(control);
    case kRequestResiliency:
      co_return co_await RequestResiliency(control);
    case kEnumerateSnapshots:
      co_return co_await EnumerateSnapshots(control);
    case kRequestResumeKey:
      co_return RequestResumeKey(control);
    case kCopyChunks:
      co_return co_await CopyChunks(control, /*needs_readable_target=*/true);
    case kCopyChunksToWritable:
      co_return co_await CopyChunks(control, /*needs_readable_target=*/false);
  }
  co_return Status::kInvalidDeviceRequest;
}

}  // namespace godwit::frontend::smb
