#include "namespace/intents/cancelled_deletions.h"

#include "base/wire_structure.h"
#include "file_store/names.h"
#include "files/io/handle_syncer.h"

namespace godwit::files {
namespace {

constexpr char kCancellationKey[] = "user.godwit.undeleted";

struct Cancellation {
  Le64 name_hash;  // Of the link or stream, as in its intent.
  Le64 generation;
  Le64 sequence_number;
};

Task<Status> WriteCancellation(AttributeJobs& attribute_jobs, Handle& handle, std::string value) {
  const auto written = co_await attribute_jobs.RunAttributeJob(
      handle, [&](const auto& file) { return file.WriteValue(kCancellationKey, value); });
  co_return written ? Status::kSuccess : written.error();
}

}  // namespace

Task<Status> StoreCancellation(CancellationServices services, Handle& handle) {
  const records::HandleClaim& claim = GetDataClaim(handle);
  const locking::LinkState* link = services.locks.FindLinkState(claim);
  if (handle.is_special_file || link == nullptr || link->is_delete_pending ||
      link->deletion_version == Version() || link->IsReplaced()) {
    co_return Status::kSuccess;
  }
  const Cancellation cancellation{
      handle.stream ? claim.file->key.name_hash : ToInteger(link->ListVisibleNames().front().hash),
      ToInteger(link->deletion_version.generation),
      ToInteger(link->deletion_version.sequence_number)};
  const Status status = co_await services.modifications.RunModification(
      handle, Modification::kUnlisted,
      WriteCancellation(services.attribute_jobs, handle, std::string(GetBytes(cancellation))));
  if (status != Status::kSuccess) co_return Status::kSuccess;
  co_return co_await services.syncer.SyncThroughNewDescriptor(handle);
}

SystemResult<bool> IsDeletionCancelled(FileSystem& file_system, const UnfinishedIntent& intent,
                                       Generation admission_generation) {
  const std::string& path = intent.content.file().opened_path();
  const std::string name(GetLastName(path));
  const auto value =
      file_system.OpenRoot(ToSystemPath(GetParentPath(path))).and_then([&](Descriptor opened) {
        const ScopedDescriptor directory(file_system, opened);
        return file_system.ReadExtendedAttribute(*directory, name, kCancellationKey);
      });
  if (value == Fail(std::errc::io_error)) return Fail(value.error());
  const auto cancellation = ReadStructure<Cancellation>(value.value_or(""));
  if (!cancellation) return false;
  const Version version{Generation{cancellation->generation.value()},
                        SequenceNumber{cancellation->sequence_number.value()}};
  return cancellation->name_hash == intent.content.name_hash() && intent.id.version <= version &&
         version.generation < admission_generation;
}

}  // namespace godwit::files
