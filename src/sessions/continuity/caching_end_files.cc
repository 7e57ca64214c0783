#include "sessions/continuity/caching_end_files.h"

#include <fmt/format.h>

#include "sessions/continuity/write_caching_ends.h"

namespace godwit::sessions {
namespace {

constexpr std::string_view kNamePrefix = "caching-ends.";
constexpr std::size_t kMaxFileSize = 8 << 20;

// Returns no entries for a file that is incomplete.
SystemResult<proto::durable::WriteCachingEnds> ReadEnds(FileSystem& file_system,
                                                        Descriptor directory,
                                                        const std::string& name) {
  std::string buffer(kMaxFileSize, '\0');
  const auto size =
      file_system.OpenFile(directory, name, OpenMode::kRead).and_then([&](Descriptor file) {
        return file_system.ReadFile(*ScopedDescriptor(file_system, file), 0, buffer);
      });
  if (!size) return Fail(size.error());
  proto::durable::WriteCachingEnds ends;
  if (!ends.ParseFromArray(buffer.data(), static_cast<int>(*size))) ends.Clear();
  return ends;
}

}  // namespace

SystemResult<> WriteCachingEndFile(FileSystem& file_system, const std::string& cluster_directory,
                                   NodeId node, const proto::durable::WriteCachingEnds& ends) {
  const auto opened = file_system.OpenRoot(cluster_directory);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  const std::string name = fmt::format("{}{}", kNamePrefix, ToInteger(node));
  // A client can stay disconnected across several stops.
  WriteCachingEnds merged_ends;
  if (const auto previous = ReadEnds(file_system, *directory, name))
    merged_ends.ImportEnds(*previous);
  merged_ends.ImportEnds(ends);
  proto::durable::WriteCachingEnds content;
  merged_ends.ExportEnds(content);
  std::ignore = file_system.UnlinkFile(*directory, name);
  const auto created = file_system.CreateFile(*directory, name, 0600);
  if (!created) return Fail(created.error());
  const ScopedDescriptor file(file_system, *created);
  return file_system.WriteFile(*file, 0, content.SerializeAsString())
      .and_then([&] { return file_system.SyncFile(*file); })
      .and_then([&] { return file_system.SyncFile(*directory); });
}

SystemResult<proto::durable::WriteCachingEnds> ReadCachingEndFiles(
    FileSystem& file_system, const std::string& cluster_directory) {
  const auto opened = file_system.OpenRoot(cluster_directory);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  const auto entries = file_system.ListDirectory(*directory);
  if (!entries) return Fail(entries.error());
  proto::durable::WriteCachingEnds all_ends;
  for (const DirectoryEntry& entry : *entries) {
    if (!entry.name.starts_with(kNamePrefix)) continue;
    const auto ends = ReadEnds(file_system, *directory, entry.name);
    if (!ends) return Fail(ends.error());
    all_ends.MergeFrom(*ends);
  }
  return all_ends;
}

}  // namespace godwit::sessions
