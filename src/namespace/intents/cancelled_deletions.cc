#include "namespace/intents/cancelled_deletions.h"

#include <algorithm>
#include <vector>

#include "base/wire_structure.h"
#include "file_store/names.h"
#include "files/io/handle_syncer.h"

namespace godwit::files {
namespace {

constexpr char kCancellationKey[] = "user.godwit.undeleted";
// Bounds the attribute, which shares its space with the streams.
constexpr std::size_t kMaxNameCount = 8;

struct Cancellation {
  Le64 name_hash;  // Of the link or stream, as in its intent.
  Le64 generation;
  Le64 sequence_number;
};

std::vector<Cancellation> DecodeCancellations(std::string_view value) {
  std::vector<Cancellation> cancellations;
  while (const auto next =
             ReadStructure<Cancellation>(value, cancellations.size() * sizeof(Cancellation))) {
    cancellations.push_back(*next);
  }
  return cancellations;
}

// The value has the latest cancellation of each name, the newest first.
SystemResult<> AddCancellation(const ExtendedAttributes& file, const Cancellation& cancellation) {
  return file.ReadValue(kCancellationKey).and_then([&](const std::optional<std::string>& stored) {
    std::string value(GetBytes(cancellation));
    for (const Cancellation& earlier : DecodeCancellations(stored.value_or(""))) {
      if (value.size() == kMaxNameCount * sizeof(Cancellation)) break;
      if (earlier.name_hash.value() != cancellation.name_hash.value())
        AppendStructure(value, earlier);
    }
    return file.WriteValue(kCancellationKey, value);
  });
}

Task<Status> WriteCancellation(AttributeJobs& attribute_jobs, Handle& handle,
                               Cancellation cancellation) {
  const auto written = co_await attribute_jobs.RunAttributeJob(
      handle, [&](const auto& file) { return AddCancellation(file, cancellation); });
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
      WriteCancellation(services.attribute_jobs, handle, cancellation));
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
  return std::ranges::any_of(DecodeCancellations(value.value_or("")), [&](const auto& entry) {
    const Version version{Generation{entry.generation.value()},
                          SequenceNumber{entry.sequence_number.value()}};
    return entry.name_hash == intent.content.name_hash() && intent.id.version <= version &&
           version.generation < admission_generation;
  });
}

}  // namespace godwit::files
