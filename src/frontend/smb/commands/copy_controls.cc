// Server-side copy. Each run of adjacent chunks is an ordinary read and an ordinary write, so it
// respects locks, and is ordered with other writes as a whole. Those writes start after the
// request's arrival, so the later changes of its two handles wait for it in WaitForCopies.

#include <algorithm>
#include <memory>
#include <vector>

#include "files/io/write_order.h"
#include "frontend/smb/commands/file_controls.h"

namespace godwit::frontend::smb {
namespace {

using files::AccessMask;

// The limits of Windows, which clients assume.
constexpr std::uint32_t kMaxChunkCount = 256;
constexpr std::uint32_t kMaxChunkSize = 1 << 20;
constexpr std::uint32_t kMaxTotalSize = 16 << 20;

// It is valid in the session of its handle only, so it gives no access that the user lacks.
struct ResumeKey {
  FileId file_id;
  Le64 reserved;
};

struct ResumeKeyResponse {
  ResumeKey key;
  Le64 no_context;
};

struct CopyRequest {
  ResumeKey source_key;
  Le32 chunk_count;
  Le32 reserved;
};

struct Chunk {
  Le64 source_offset;
  Le64 target_offset;
  Le32 length;
  Le32 reserved;
};

// With kInvalidParameter, it has the limits.
struct CopyResponse {
  Le32 chunk_count;
  Le32 partial_chunk_size;
  Le32 total_size;
};

// Returns nullopt if the chunks are truncated or exceed a limit.
std::optional<std::vector<Chunk>> ParseChunks(std::string_view input, std::size_t count) {
  if (count > kMaxChunkCount) return std::nullopt;
  std::vector<Chunk> chunks;
  std::size_t total_size = 0;
  while (chunks.size() < count) {
    const auto chunk =
        ReadStructure<Chunk>(input, sizeof(CopyRequest) + chunks.size() * sizeof(Chunk));
    if (!chunk || chunk->length == 0 || chunk->length > kMaxChunkSize) return std::nullopt;
    total_size += chunks.emplace_back(*chunk).length;
  }
  if (total_size > kMaxTotalSize) return std::nullopt;
  return chunks;
}

// Returns true if copying `run` and `next` as one chunk has the result of copying them in turn,
// even within one file.
bool CanExtendRun(const Chunk& run, const Chunk& next) {
  return next.source_offset - run.source_offset == run.length &&
         next.target_offset - run.target_offset == run.length &&
         (run.source_offset >= run.target_offset ||
          run.target_offset - run.source_offset >= run.length + next.length);
}

// Returns the smallest range that contains each of `offsets` of each chunk, with its length.
locking::ByteRange ComputeRange(const std::vector<Chunk>& chunks,
                                std::initializer_list<Le64 Chunk::*> offsets) {
  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  for (const Chunk& chunk : chunks) {
    for (const auto offset : offsets) {
      const auto range = ClipRange(locking::ByteRange{chunk.*offset, chunk.length}, UINT64_MAX);
      start = std::min(start, range.offset);
      end = std::max(end, range.offset + range.length);
    }
  }
  return {start, chunks.empty() ? 0 : end - start};
}

// A request's position among the copies that use one handle.
class CopyOrderEntry {
 public:
  // Requires: `handle_id` is open.
  CopyOrderEntry(const Exchange& exchange, sessions::HandleId handle_id, locking::ByteRange range)
      : request_(exchange.GetCoreSession().TrackMultiStepRequest()),
        order_(AcquireOrder(exchange, handle_id)),
        entry_(*order_, *exchange.GetCoreSession().GetHandles().Find(handle_id), range) {}

  Task<> WaitForPredecessors() {
    std::ignore =
        co_await entry_.WaitForPredecessors();  // No SMB request is withdrawn and repeated.
  }

 private:
  static std::shared_ptr<files::WriteOrder> AcquireOrder(const Exchange& exchange,
                                                         sessions::HandleId handle_id) {
    std::weak_ptr<files::WriteOrder>& copy_order =
        exchange.GetCoreSession().GetHandles().FindExtension<OpenState>(handle_id)->copy_order;
    if (auto order = copy_order.lock()) return order;
    auto order =
        std::make_shared<files::WriteOrder>(exchange.connection.GetServer().environment.scheduler);
    copy_order = order;
    return order;
  }

  OperationTracker::Scope request_;
  std::shared_ptr<files::WriteOrder> order_;
  files::WriteOrder::Entry entry_;
};

Result<sessions::HandleId> FindSource(const Exchange& exchange, const ResumeKey& key) {
  const sessions::HandleId source_id = GetHandleId(key.file_id);
  const auto source = exchange.GetCoreSession().GetHandles().GetInfo(source_id);
  if (!source || !exchange.chain.session->OwnsFileId(key.file_id)) {
    return Fail(Status::kObjectNameNotFound);
  }
  if (!HasAny(source->access, AccessMask::kReadData | AccessMask::kExecute)) {
    return Fail(Status::kAccessDenied);
  }
  return source_id;
}

Task<Status> CopyChunk(Exchange& exchange, sessions::HandleId source_id, Chunk chunk) {
  sessions::ResourceCharge charge(exchange.connection.GetServer().sessions.GetBudget(),
                                  exchange.GetCoreSession().GetUser());
  if (!charge.CheckAvailable(sessions::Resource::kMemoryBytes, 0)) {
    co_return Status::kInsufficientResources;
  }
  charge.Adjust(sessions::Resource::kMemoryBytes, chunk.length);
  const auto buffer = std::make_unique_for_overwrite<char[]>(chunk.length);
  const auto size = co_await exchange.GetCoreSession().GetOperations().CallOnHandle(
      source_id, &files::FileService::Read, chunk.source_offset,
      std::span(buffer.get(), chunk.length.value()));
  if (!size && size.error() != Status::kEndOfFile) co_return size.error();
  if (size != chunk.length.value()) co_return kInvalidViewSize;
  co_return co_await exchange.CallOnHandle(&files::FileService::Write, chunk.target_offset,
                                           std::string_view(buffer.get(), *size));
}

}  // namespace

Status RequestResumeKey(FileControl& control) {
  if (control.max_output_size < sizeof(ResumeKeyResponse)) return Status::kInvalidParameter;
  const ChainState& chain = control.exchange.chain;
  AppendStructure(control.output, ResumeKeyResponse{{chain.session->GetFileId(*chain.handle_id)}});
  return Status::kSuccess;
}

Task<> WaitForCopies(const Exchange& exchange, locking::ByteRange range) {
  const OpenState* const open = exchange.FindOpen();
  if (open == nullptr || open->copy_order.expired()) co_return;
  CopyOrderEntry entry(exchange, *exchange.chain.handle_id, range);
  co_await entry.WaitForPredecessors();
}

Task<Status> CopyChunks(FileControl& control, bool needs_readable_target) {
  const auto request = ReadStructure<CopyRequest>(control.input);
  if (!request || control.max_output_size < sizeof(CopyResponse)) {
    co_return Status::kInvalidParameter;
  }
  const auto source_id = FindSource(control.exchange, request->source_key);
  if (!source_id) co_return source_id.error();
  const auto target = control.exchange.GetHandleInfo();
  if (!target) co_return target.error();
  if (!HasAny(target->access, AccessMask::kWriteData) ||
      (needs_readable_target && !HasAny(target->access, AccessMask::kReadData))) {
    co_return Status::kAccessDenied;
  }
  const auto chunks = ParseChunks(control.input, request->chunk_count);
  if (!chunks) {
    AppendStructure(control.output, CopyResponse{kMaxChunkCount, kMaxChunkSize, kMaxTotalSize});
    co_return Status::kInvalidParameter;
  }

  const auto cached_write = TrackCachedWrite(control.exchange);
  const sessions::HandleId target_id = *control.exchange.chain.handle_id;
  constexpr auto kSource = &Chunk::source_offset;
  constexpr auto kTarget = &Chunk::target_offset;
  // A second entry for one handle would wait for the first.
  const bool is_one_handle = *source_id == target_id;
  CopyOrderEntry target_entry(
      control.exchange, target_id,
      is_one_handle ? ComputeRange(*chunks, {kSource, kTarget}) : ComputeRange(*chunks, {kTarget}));
  std::optional<CopyOrderEntry> source_entry;
  if (!is_one_handle)
    source_entry.emplace(control.exchange, *source_id, ComputeRange(*chunks, {kSource}));
  co_await target_entry.WaitForPredecessors();
  if (source_entry) co_await source_entry->WaitForPredecessors();

  CopyResponse response{};
  Status status = Status::kSuccess;
  bool merges_chunks = true;
  while (response.chunk_count < chunks->size()) {
    Chunk run = (*chunks)[response.chunk_count];
    std::uint32_t end = response.chunk_count + 1;
    for (; merges_chunks && end < chunks->size() && CanExtendRun(run, (*chunks)[end]); ++end)
      run.length += (*chunks)[end].length;
    status = co_await CopyChunk(control.exchange, *source_id, run);
    if (status == Status::kSuccess) {
      response.chunk_count = end;
      response.total_size += run.length;
      continue;
    }
    // These have no effect, and the chunks before their cause must be copied.
    const bool is_refused = status == Status::kFileLockConflict || status == kInvalidViewSize;
    if (!is_refused || !std::exchange(merges_chunks, false)) break;
  }
  if (status != Status::kInvalidParameter) AppendStructure(control.output, response);
  co_return status;
}

}  // namespace godwit::frontend::smb
