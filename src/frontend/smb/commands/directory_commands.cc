// QUERY_DIRECTORY.

#include "file_store/names.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/wire/file_summary.h"

namespace godwit::frontend::smb {
namespace {

using files::FileService;
using Phase = Enumeration::Phase;

// Bounds the time for which encoding one page occupies the event loop.
constexpr std::size_t kMaxPageSize = 2048;
// In bytes. An entry that is read but does not fit is read again by the next request.
constexpr std::size_t kExpectedNameSize = 64;
constexpr std::uint32_t kReparsePointAttribute = 0x400;
constexpr std::uint32_t kDfsReparseTag = 0x8000000A;

// What every class except FileNamesInformation begins with.
struct EntryPrefix {
  Le32 next_offset;
  Le32 file_index;
  FileTimes times;
  Le64 size;
  Le64 allocated_size;
  Le32 attributes;
};

// An entry of one information class (MS-FSCC 2.4). Its EA size and short name remain zero.
struct EntryLayout {
  std::uint8_t info_class = 0;
  std::size_t name_offset = 0;
  std::optional<std::size_t>
      tag_offset;  // Of a reparse point. Most classes use the EA size for it.
  std::optional<std::size_t> file_id_offset;
  std::size_t name_size_offset = sizeof(EntryPrefix);
};

constexpr EntryLayout kEntryLayouts[] = {
    {1, 64},                                  // FileDirectoryInformation
    {2, 68, 64},                              // FileFullDirectoryInformation
    {3, 94, 64},                              // FileBothDirectoryInformation
    {12, 12, std::nullopt, std::nullopt, 8},  // FileNamesInformation
    {37, 104, 64, 96},                        // FileIdBothDirectoryInformation
    {38, 80, 64, 72},                         // FileIdFullDirectoryInformation
    {60, 88, 68, 72},                         // FileIdExtdDirectoryInformation
};

// Appends a chain of entries of at most `max_size` bytes to `output`, whose size is a multiple
// of 8.
class EntryWriter {
 public:
  EntryWriter(Buffer& output, const EntryLayout& layout, std::size_t max_size, bool is_single_entry)
      : output_(output),
        layout_(layout),
        limit_(output.size() + max_size),
        is_single_entry_(is_single_entry) {}

  bool IsEmpty() const { return !last_offset_; }

  // Returns the number of further entries that are expected to fit.
  std::size_t EstimateCapacity() const {
    const std::size_t count = (limit_ - output_.size()) / (layout_.name_offset + kExpectedNameSize);
    return std::max<std::size_t>(is_single_entry_ ? 0 : count, IsEmpty() ? 1 : 0);
  }

  // Returns false if the entry does not fit.
  bool AppendEntry(std::string_view name, const files::FileInfo& info) {
    const std::string encoded_name = EncodeUtf16(name);
    const std::size_t offset = AlignTo8(output_.size());
    if (offset + layout_.name_offset + encoded_name.size() > limit_ ||
        (is_single_entry_ && !IsEmpty()))
      return false;
    if (last_offset_) StoreStructure(output_, *last_offset_, ToLe32(offset - *last_offset_));
    last_offset_ = offset;

    const FileSummary file = SummarizeFile(info);
    const EntryPrefix prefix{0,
                             0,
                             file.times,
                             file.size,
                             file.allocated_size,
                             file.attributes | (info.is_dfs_link ? kReparsePointAttribute : 0)};
    PadTo8(output_);
    output_.append(GetBytes(prefix).substr(0, layout_.name_size_offset));
    AppendStructure(output_, ToLe32(encoded_name.size()));
    const std::size_t zeros_offset = output_.size();
    output_.resize(offset + layout_.name_offset);
    std::fill(output_.begin() + zeros_offset, output_.end(), '\0');
    if (info.is_dfs_link && layout_.tag_offset)
      StoreStructure(output_, offset + *layout_.tag_offset, Le32(kDfsReparseTag));
    if (layout_.file_id_offset)
      StoreStructure(output_, offset + *layout_.file_id_offset, Le64(info.file_id));
    output_.append(encoded_name);
    return true;
  }

 private:
  Buffer& output_;
  const EntryLayout& layout_;
  std::size_t limit_;
  bool is_single_entry_;
  std::optional<std::size_t> last_offset_;
};

// These two advance `enumeration` past the entries that they append.

// ".." repeats the directory's own metadata, because its parent can be outside the share.
Task<Status> AppendDotEntries(Exchange& exchange, Enumeration& enumeration, EntryWriter& writer) {
  std::optional<Result<files::FileInfo>> info = exchange.chain.opened_info;
  while (enumeration.phase < Phase::kEntries) {
    const bool is_self = enumeration.phase == Phase::kSelf;
    const std::string_view name = is_self ? "." : "..";
    if (files::MatchPattern(enumeration.pattern, name)) {
      if (!info) info = co_await exchange.CallOnHandle(&FileService::QueryInfo);
      if (!*info) co_return info->error();
      if (!writer.AppendEntry(name, **info)) break;
    }
    enumeration.phase = is_self ? Phase::kParent : Phase::kEntries;
  }
  co_return Status::kSuccess;
}

Task<Status> AppendStoredEntries(Exchange& exchange, Enumeration& enumeration,
                                 EntryWriter& writer) {
  while (enumeration.phase == Phase::kEntries && writer.EstimateCapacity() > 0) {
    const files::ListOptions options{enumeration.cursor, enumeration.pattern,
                                     std::min(writer.EstimateCapacity(), kMaxPageSize)};
    const auto page = co_await exchange.GetCoreSession().GetOperations().ListDirectory(
        *exchange.chain.handle_id, options);
    if (!page) co_return page.error();
    auto entry = page->entries.begin();
    while (entry != page->entries.end() && writer.AppendEntry(entry->name, entry->info)) ++entry;
    if (entry != page->entries.begin())
      enumeration.cursor = page->GetCursorAfter(*std::prev(entry));
    if (entry != page->entries.end()) break;
    if (page->is_last) enumeration.phase = Phase::kEnd;
  }
  co_return Status::kSuccess;
}

// Returns the position from which `request` lists.
Result<Enumeration> SelectEnumeration(Exchange& exchange, const QueryDirectoryRequest& request) {
  constexpr std::uint8_t kRestartFlags =
      QueryDirectoryRequest::kRestart | QueryDirectoryRequest::kReopen;
  Enumeration* const current = exchange.FindOpen()->enumeration.get();
  if (current != nullptr && (request.flags & kRestartFlags) == 0) {
    // The lost response may have had the previous page, so the next one could skip entries.
    if (exchange.IsChannelReplay()) current->phase = Phase::kLost;
    if (current->phase == Phase::kLost) return Fail(Status::kUnexpectedIoError);
    return *current;
  }

  // FileService::List checks these too, but a response can consist of "." and "..".
  const auto handle = exchange.GetCoreSession().GetHandles().GetInfo(*exchange.chain.handle_id);
  if (!handle) return Fail(handle.error());
  const auto encoded_pattern = request.pattern.ReadFrom(exchange.message);
  if (!handle->is_directory || !encoded_pattern) return Fail(Status::kInvalidParameter);
  if (!HasAny(handle->access, files::AccessMask::kReadData)) return Fail(Status::kAccessDenied);
  auto pattern = DecodeUtf16(*encoded_pattern);
  if (!pattern || !files::IsValidPattern(*pattern)) return Fail(Status::kObjectNameInvalid);
  if (pattern->empty()) pattern = current != nullptr ? current->pattern : "*";
  if (pattern->empty()) return Fail(Status::kUnexpectedIoError);  // A reconnection has lost it.
  return Enumeration{.pattern = std::move(*pattern)};
}

Task<Status> ContinueEnumeration(Exchange& exchange, const QueryDirectoryRequest& request,
                                 const EntryLayout& layout) {
  if (exchange.FindOpen() == nullptr) co_return Status::kFileClosed;
  auto enumeration = SelectEnumeration(exchange, request);
  if (!enumeration) co_return enumeration.error();

  const bool is_first = enumeration->phase == Phase::kSelf;
  if (is_first) {
    ++exchange.chain.session->listing_count;
    exchange.GetCoreSession().GetDurableOpener().MarkListed(*exchange.chain.handle_id);
  }
  const std::size_t body_offset = exchange.output.size();
  AppendStructure(exchange.output, QueryResponse{});
  EntryWriter writer(exchange.output, layout, request.max_output_size,
                     (request.flags & QueryDirectoryRequest::kSingleEntry) != 0);
  Status status = co_await AppendDotEntries(exchange, *enumeration, writer);
  if (status == Status::kSuccess)
    status = co_await AppendStoredEntries(exchange, *enumeration, writer);

  OpenState* const open = exchange.FindOpen();
  if (open == nullptr) co_return Status::kFileClosed;
  if (status != Status::kSuccess) co_return status;
  open->enumeration = std::make_unique<Enumeration>(*enumeration);
  if (writer.IsEmpty() && enumeration->phase != Phase::kEnd) co_return kInfoLengthMismatch;
  if (writer.IsEmpty()) co_return is_first ? kNoSuchFile : Status::kNoMoreFiles;
  const Le32 size = ToLe32(exchange.output.size() - body_offset - sizeof(QueryResponse));
  StoreStructure(exchange.output, body_offset,
                 QueryResponse{.output = {kPayloadOffset<QueryResponse>, size}});
  co_return Status::kSuccess;
}

}  // namespace

Task<Status> ExecuteQueryDirectory(Exchange& exchange, QueryDirectoryRequest request) {
  // A listing can always be shorter than its buffer, so one above the negotiated size is accepted.
  request.max_output_size = std::min(request.max_output_size.value(), kMaxPayloadSize);
  if (!exchange.IsPayloadSizeValid(request.max_output_size)) co_return Status::kInvalidParameter;
  const auto* const layout =
      std::ranges::find(kEntryLayouts, request.info_class, &EntryLayout::info_class);
  if (layout == std::end(kEntryLayouts)) co_return kInvalidInfoClass;

  OpenState* const open = exchange.FindOpen();
  if (open == nullptr) co_return Status::kInvalidParameter;  // The handle is a pipe.
  if (!open->enumeration_mutex) {
    open->enumeration_mutex =
        std::make_shared<Semaphore>(exchange.connection.GetServer().environment.scheduler, 1);
  }
  const std::shared_ptr<Semaphore> mutex = open->enumeration_mutex;  // It outlives a CLOSE.
  co_return co_await mutex->RunWithPermit(ContinueEnumeration(exchange, request, *layout));
}

}  // namespace godwit::frontend::smb
