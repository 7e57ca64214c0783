#include "file_store/explicit_time.h"

#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

// The most by which the time of a write's objects differs from the one that it gives its file.
constexpr std::uint64_t kMaxWriteDuration = 60 * FileTime::kNanosecondsPerSecond;

// CephFS has no times before 1970.
std::uint64_t ToNanoseconds(FileTime time) {
  return std::max<std::int64_t>(time.ToWallTime().time_since_epoch().count(), 0);
}

}  // namespace

FileTime ExplicitTime::CorrectTime(const FileMetadata& file) const {
  const std::uint64_t stored = ToNanoseconds(file.modification_time);
  const bool is_write_time =
      (stored >= earliest_write_time && stored <= latest_write_time) ||
      (stored <= change_time && ToNanoseconds(file.access_time) == access_time);
  return stored > time && is_write_time ? FileTime(0, static_cast<std::int64_t>(time))
                                        : file.modification_time;
}

std::optional<ExplicitTime> DecodeExplicitTime(std::string value) {
  if (value.size() == offsetof(ExplicitTime, change_time)) value.resize(sizeof(ExplicitTime));
  return ReadStructure<ExplicitTime>(value);
}

SystemResult<bool> SetExplicitTimes(FileSystem& file_system, const MountInfo& mount,
                                    Descriptor file, std::optional<FileTime> access_time,
                                    std::optional<FileTime> modification_time) {
  const auto set_times = [&] { return file_system.SetTimes(file, access_time, modification_time); };
  if (!modification_time || !IsCephfs(mount)) return set_times().map([] { return false; });
  const auto previous = ExtendedAttributes::List(file_system, file);
  if (!previous) return Fail(previous.error());
  const std::uint64_t time = ToNanoseconds(*modification_time);
  const std::uint64_t previous_time = ToNanoseconds(previous->GetMetadata().modification_time);
  if (previous->GetMetadata().type != FileType::kRegular ||
      (time == previous_time && !previous->HasKey(kExplicitTimeKey))) {
    return set_times().map([] { return false; });
  }

  const auto value = previous->ReadValue(kExplicitTimeKey);
  if (!value) return Fail(value.error());
  const auto metadata = set_times().and_then([&] { return file_system.GetMetadata(file); });
  if (!metadata) return Fail(metadata.error());
  auto record = DecodeExplicitTime(value->value_or(""));
  // Otherwise the file has not been written since the record was.
  if (!record || ToNanoseconds(record->CorrectTime(previous->GetMetadata())) != record->time) {
    record = {.earliest_write_time = previous_time - std::min(previous_time, kMaxWriteDuration),
              .latest_write_time =
                  std::min(previous_time + kMaxWriteDuration,
                           std::max(previous_time, ToNanoseconds(metadata->change_time)))};
  }
  record->time = ToNanoseconds(metadata->modification_time);  // It may have been clamped.
  record->change_time = ToNanoseconds(metadata->change_time);
  record->access_time = ToNanoseconds(metadata->access_time);
  // Without space for the record, the time is still set.
  if (previous->WriteValue(kExplicitTimeKey, GetBytes(*record))) return true;
  return previous->RemoveValue(kExplicitTimeKey).map([] { return true; });
}

SystemResult<bool> ClearExplicitTime(FileSystem& file_system, const MountInfo& mount,
                                     Descriptor file) {
  if (!IsCephfs(mount)) return false;
  // Unlike a removal, this is usually answered from the client's cache. After an error, the change
  // of data reports the state of the mount.
  if (!file_system.ReadExtendedAttribute(file, "", kExplicitTimeKey)) return false;
  return ExtendedAttributes::List(file_system, file)
      .and_then([](const ExtendedAttributes& keys) { return keys.RemoveValue(kExplicitTimeKey); })
      .map([] { return true; });
}

}  // namespace godwit::files
