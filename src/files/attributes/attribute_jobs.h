#pragma once

#include <type_traits>

#include "files/context.h"

namespace godwit::files {

// Returns `job(attributes)`, which is a SystemResult, from a Storage job on the handle's file.
// The caller holds a HandleTable::Call.
template <typename Job, typename Value = std::invoke_result_t<Job, ExtendedAttributes>::value_type>
Task<Result<Value>> RunAttributeJob(Context& context, Handle& handle, Job job) {
  const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  auto result = co_await context.storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    return ExtendedAttributes::List(file_system, *(*pin)->descriptor).and_then(job);
  });
  co_return std::move(result).map_error([](std::errc error) { return ToStatus(error); });
}

// Commits the request, and runs a job that writes an attribute, which advances the file's change
// time. The caller also holds LockAttributes.
template <typename Job>
Task<Result<void>> RunAttributeChange(Context& context, Handle& handle, Job job) {
  const Status status = co_await context.modifications.RunChange(
      handle, Modification::kData, [&](EffectToken) -> Task<Status> {
        const Result<void> result = co_await RunAttributeJob(context, handle, std::move(job));
        co_return result ? Status::kSuccess : result.error();
      });
  if (status != Status::kSuccess) co_return Fail(status);
  co_return {};
}

inline Task<records::ScopedLock> LockAttributes(
    Context& context, const Handle& handle,
    locking::RangeMode mode = locking::RangeMode::kExclusive) {
  return context.locks.LockName(GetAttributeLockKey(GetFileKey(handle)), mode);
}

}  // namespace godwit::files
