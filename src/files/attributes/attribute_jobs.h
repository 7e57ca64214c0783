#pragma once

#include <type_traits>

#include "file_store/stored_attributes.h"
#include "file_store/stored_permissions.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/io/modification_claims.h"

namespace godwit::files {

// Runs storage jobs on the extended attributes of a handle's file.
class AttributeJobs {
 public:
  AttributeJobs(Storage& storage, records::LockService& locks, DescriptorCache& descriptors,
                ModificationClaims& modifications)
      : storage_(storage),
        locks_(locks),
        descriptors_(descriptors),
        modifications_(modifications) {}

  // Returns `job(attributes)`, which is a SystemResult, from a Storage job on the handle's file.
  // The caller holds a HandleTable::Call. ExtendedAttributes::Fetch describes the next two.
  template <typename Job,
            typename Value = std::invoke_result_t<Job, ExtendedAttributes>::value_type>
  Task<Result<Value>> RunAttributeJob(Handle& handle, Job job, ExpectedKeys expected_keys = {},
                                      ReadOrder order = ReadOrder::kAny,
                                      JobLength length = JobLength::kLong) {
    const auto pin = co_await descriptors_.AcquireDescriptor(handle);
    if (!pin) co_return Fail(pin.error());
    auto result = co_await storage_.Run(GetJobKey(handle), length, [&](FileSystem& file_system) {
      return ExtendedAttributes::Fetch(file_system, *(*pin)->descriptor, expected_keys, order)
          .and_then(job);
    });
    co_return std::move(result).map_error([](std::errc error) { return ToStatus(error); });
  }

  // Without the attribute lock, `order` must be kMetadataFirst.
  Task<Result<FilePermissions>> ReadHandlePermissions(Handle& handle,
                                                      ReadOrder order = ReadOrder::kMetadataFirst) {
    return RunAttributeJob(handle, ReadPermissions, {kNtaclKey, kAccessAclKey}, order,
                           JobLength::kShort);
  }

  // Commits the request, and runs a job that writes an attribute, which advances the file's change
  // time. The caller also holds LockAttributes.
  template <typename Job>
  Task<Result<void>> RunAttributeChange(Handle& handle, Job job, ExpectedKeys expected_keys = {}) {
    const Status status = co_await modifications_.RunChange(
        handle, Modification::kData, [&](EffectToken) -> Task<Status> {
          const Result<void> result =
              co_await RunAttributeJob(handle, std::move(job), expected_keys);
          co_return result ? Status::kSuccess : result.error();
        });
    if (status != Status::kSuccess) co_return Fail(status);
    co_return {};
  }

  Task<records::ScopedLock> LockAttributes(
      const Handle& handle, locking::RangeMode mode = locking::RangeMode::kExclusive) {
    return locks_.LockName(GetAttributeLockKey(GetFileKey(handle)), mode);
  }

 private:
  Storage& storage_;
  records::LockService& locks_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
};

}  // namespace godwit::files
