// FileService::Read.

#include "files/io/data_jobs.h"
#include "files/streams/streams.h"

namespace godwit::files {
namespace {

Task<Result<std::size_t>> ReadRange(Context& context, Handle& handle, std::uint64_t offset,
                                    std::span<char> buffer) {
  const locking::ByteRange range{offset, buffer.size()};
  if (!HasAccess(handle, locking::Access::kRead)) co_return Fail(Status::kAccessDenied);
  if (handle.is_directory) co_return Fail(Status::kInvalidDeviceRequest);
  if (!range.IsValid()) co_return Fail(Status::kInvalidParameter);
  context.profiler.CountRequest(&FileActivity::io_count, handle);

  const HandleTable::Call call(context.handles, handle);
  if (handle.is_unlocking && !co_await context.handles.WaitForUnlock(handle))
    co_return Fail(Status::kWithdrawn);
  const HandleTable::Call io(context.handles, handle, HandleTable::Call::Kind::kIo);
  const records::RecordKey file = GetFileKey(handle);
  // A read releases its reservation while the storage blocks the file, so that locks proceed, and
  // is then repeated once.
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    auto reserved =
        co_await context.locks.ReserveRange(*handle.claim, {range, locking::RangeMode::kRead});
    if (!reserved) co_return Fail(reserved.error());
    // Checked only now, because locks are enforced beyond this limit too.
    if (range.GetEnd() > kMaxOffset) co_return Fail(Status::kInvalidParameter);
    if (range.length == 0) co_return 0;
    if (is_first_attempt && context.transfers.HasBlockedTransfer(file)) {
      *reserved = {};
      if (!co_await AwaitInterruptibly(context.transfers.WaitForBlockedTransfers(file)))
        co_return Fail(Status::kWithdrawn);
      continue;
    }

    const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
    if (!pin) co_return Fail(pin.error());
    const TransferMonitor::Transfer monitored(context.transfers, file,
                                              is_first_attempt ? &*reserved : nullptr);
    const Result<std::size_t> byte_count = co_await ReadData(context, **pin, offset, buffer);
    if (monitored.IsReservationRevoked()) continue;
    if (byte_count == std::size_t{0}) co_return Fail(Status::kEndOfFile);
    co_return byte_count;
  }
}

}  // namespace

Task<Result<std::size_t>> FileService::Read(Handle& handle, std::uint64_t offset,
                                            std::span<char> buffer) {
  return handle.stream ? ReadStreamData(*context_, handle, offset, buffer)
                       : ReadRange(*context_, handle, offset, buffer);
}

}  // namespace godwit::files
