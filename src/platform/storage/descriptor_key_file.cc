#include "platform/storage/descriptor_key_file.h"

#include <fmt/format.h>

#include "platform/tls/random.h"

namespace godwit::platform {
namespace {

using std::errc;

constexpr char kKeyFileName[] = "descriptor-key";
constexpr std::size_t kKeySize = 32;

SystemResult<DescriptorKey> ReadKey(FileSystem& file_system, Descriptor directory) {
  const auto opened = file_system.OpenFile(directory, kKeyFileName, OpenMode::kRead);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor file(file_system, *opened);
  std::string secret(kKeySize, '\0');
  const auto size = file_system.ReadFile(*file, 0, secret);
  if (size != kKeySize) return Fail(size ? errc::bad_message : size.error());
  return file_system.GetMetadata(*file).map([&](const FileMetadata& metadata) {
    return DescriptorKey{secret, metadata.modification_time.ToWallTime()};
  });
}

// Succeeds also if another node's key wins. Unmounted storage has no directory for temporary files.
SystemResult<> CreateKey(FileSystem& file_system, Descriptor directory) {
  const auto opened = file_system.OpenFile(directory, "temporary", OpenMode::kPath);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor temporary(file_system, *opened);
  const std::string name = fmt::format("{}.{:016x}", kKeyFileName, GenerateRandomInteger());
  const auto created = file_system.CreateFile(*temporary, name, 0600);
  if (!created) return Fail(created.error());
  ScopedDescriptor file(file_system, *created);
  const SystemResult<> linked =
      file_system.WriteFile(*file, 0, GenerateRandomBytes(kKeySize))
          .and_then([&] { return file_system.SyncFile(*file); })
          .and_then([&] { return file.Close(); })
          .and_then(
              [&] { return file_system.LinkFile(*temporary, name, directory, kKeyFileName); });
  std::ignore = file_system.UnlinkFile(*temporary, name);
  return linked == Fail(errc::file_exists) ? SystemResult<>() : linked;
}

}  // namespace

SystemResult<DescriptorKey> DescriptorKeyFile::GetKey(FileSystem& file_system) {
  if (const std::scoped_lock lock(mutex_); key_) return *key_;
  const auto opened = file_system.OpenRoot(cluster_directory_);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  auto key = ReadKey(file_system, *directory);
  if (key == Fail(errc::no_such_file_or_directory) && can_create_)
    key = CreateKey(file_system, *directory).and_then([&] {
      return ReadKey(file_system, *directory);
    });
  if (!key) return key;
  // No signature may outlast its key, whichever node has created that.
  return file_system.SyncFile(*directory).map([&] {
    const std::scoped_lock lock(mutex_);
    return key_.emplace(*key);
  });
}

}  // namespace godwit::platform
