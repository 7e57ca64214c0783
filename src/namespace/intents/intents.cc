#include "namespace/intents/intents.h"

#include <algorithm>

#include <boost/algorithm/string/split.hpp>
#include <fmt/format.h>

#include "base/parse_integer.h"
#include "file_store/location.h"

namespace godwit::files {
namespace {

using std::errc;

constexpr char kDirectoryName[] = "intents";
constexpr char kReserveDirectoryName[] = "intent-reserve";
constexpr int kReserveFileCount = 8;
constexpr std::size_t kReserveFileSize = 4096;
constexpr std::size_t kMaxIntentSize = 8 * (kMaxPathSize + 1);

SystemResult<ScopedDescriptor> OpenDirectory(FileSystem& file_system, const std::string& path) {
  return file_system.OpenRoot(path).map(
      [&](Descriptor directory) { return ScopedDescriptor(file_system, directory); });
}

SystemResult<ScopedDescriptor> OpenIntentDirectory(FileSystem& file_system,
                                                   const std::string& cluster_directory) {
  return OpenDirectory(file_system, JoinPath(cluster_directory, kDirectoryName));
}

SystemResult<ScopedDescriptor> OpenOrCreateDirectory(FileSystem& file_system,
                                                     const std::string& cluster_directory,
                                                     const std::string& name) {
  const std::string path = JoinPath(cluster_directory, name);
  if (auto opened = OpenDirectory(file_system, path); opened || !IsRemovalError(opened.error()))
    return opened;
  return OpenDirectory(file_system, cluster_directory)
      .and_then([&](const ScopedDescriptor& parent) {
        const auto created = file_system.CreateDirectory(*parent, name, 0700);
        // The call can fail although it took effect; see entry_jobs.h.
        const bool exists = created || file_system.GetMetadataAt(*parent, name);
        return exists ? file_system.SyncFile(*parent) : created;
      })
      .and_then([&] { return OpenDirectory(file_system, path); });
}

std::string GetReserveFileName(NodeId node, int index) {
  return fmt::format("{}.{}", ToInteger(node), index);
}

// Returns "" if the file is absent.
SystemResult<std::string> ReadContent(FileSystem& file_system, Descriptor directory,
                                      const std::string& name) {
  std::string content(kMaxIntentSize, '\0');
  const auto size =
      file_system.OpenFile(directory, name, OpenMode::kRead).and_then([&](Descriptor file) {
        return file_system.ReadFile(*ScopedDescriptor(file_system, file), 0, content);
      });
  if (!size && !IsRemovalError(size.error())) return Fail(size.error());
  content.resize(size.value_or(0));
  return content;
}

// A partial write lacks the last field.
std::string EncodeIntent(proto::Intent intent) {
  intent.set_is_complete(true);
  return intent.SerializeAsString();
}

std::optional<proto::Intent> ParseIntentName(const std::string& name) {
  std::vector<std::string> parts;
  boost::split(parts, name, [](char character) { return character == '-'; });
  if (parts.size() != 4) return std::nullopt;
  proto::Intent intent;
  if (parts[0] == "rename") intent.mutable_rename();
  intent.set_is_stream(parts[0] == "stream");
  intent.set_file_system_id(ParseInteger<std::uint32_t>(parts[1], 16).value_or(0));
  intent.set_inode(ParseInteger<std::uint64_t>(parts[2], 16).value_or(0));
  intent.set_name_hash(ParseInteger<std::uint64_t>(parts[3], 16).value_or(0));
  return GetIntentName(intent) == name ? std::optional(intent) : std::nullopt;
}

}  // namespace

records::RecordKey GetFileKey(const proto::Intent& intent) {
  return records::MakeFileKey(intent.file_system_id(), intent.inode());
}

std::string GetIntentName(const proto::Intent& intent) {
  const char* deletion_kind = intent.is_stream() ? "stream" : "deletion";
  return fmt::format("{}-{:x}-{:x}-{:x}", intent.has_rename() ? "rename" : deletion_kind,
                     intent.file_system_id(), intent.inode(), intent.name_hash());
}

SystemResult<> WriteIntent(FileSystem& file_system, const std::string& cluster_directory,
                           const proto::Intent& intent) {
  const auto directory = OpenOrCreateDirectory(file_system, cluster_directory, kDirectoryName);
  if (!directory) return Fail(directory.error());
  const std::string name = GetIntentName(intent);
  const auto created = file_system.CreateFile(**directory, name, 0600);
  const auto opened = created ? created : file_system.OpenFile(**directory, name, OpenMode::kWrite);
  if (!opened) return Fail(created.error());
  const ScopedDescriptor file(file_system, *opened);
  const std::string content = EncodeIntent(intent);
  return file_system.WriteFile(*file, 0, content)
      .and_then([&] {
        return created ? SystemResult<>() : file_system.TruncateFile(*file, content.size());
      })
      .and_then([&] { return file_system.SyncFile(*file); })
      .and_then([&] { return file_system.SyncFile(**directory); });
}

SystemResult<> RemoveIntent(FileSystem& file_system, const std::string& cluster_directory,
                            const proto::Intent& intent) {
  const auto removed =
      OpenIntentDirectory(file_system, cluster_directory)
          .and_then([&](const ScopedDescriptor& directory) {
            return file_system.UnlinkFile(*directory, GetIntentName(intent)).and_then([&] {
              return file_system.SyncFile(*directory);
            });
          });
  return removed == Fail(errc::no_such_file_or_directory) ? SystemResult<>() : removed;
}

SystemResult<> CreateIntentReserve(FileSystem& file_system, const std::string& cluster_directory,
                                   NodeId node) {
  const auto intents = OpenOrCreateDirectory(file_system, cluster_directory, kDirectoryName);
  if (!intents) return Fail(intents.error());
  const auto reserve = OpenOrCreateDirectory(file_system, cluster_directory, kReserveDirectoryName);
  if (!reserve) return Fail(reserve.error());
  const std::string content(kReserveFileSize, '\xff');  // Storage can keep zeros as a hole.
  for (int index = 0; index < kReserveFileCount; ++index) {
    const std::string name = GetReserveFileName(node, index);
    const auto existing = file_system.GetMetadataAt(**reserve, name);
    if (existing && existing->size > 0) continue;
    // A rename uses no empty file, so this overwrites no intent.
    const auto opened = existing ? file_system.OpenFile(**reserve, name, OpenMode::kWrite)
                                 : file_system.CreateFile(**reserve, name, 0600);
    if (!opened) return Fail(opened.error());
    ScopedDescriptor file(file_system, *opened);
    const auto written =
        file_system.WriteFile(*file, 0, content).and_then([&] { return file.Close(); });
    if (!written) return written;
  }
  return {};
}

SystemResult<> WriteIntentToReserve(FileSystem& file_system, const std::string& cluster_directory,
                                    NodeId node, const proto::Intent& intent) {
  // The failed write can have left its file.
  if (const auto removed = RemoveIntent(file_system, cluster_directory, intent); !removed)
    return removed;
  const auto intents = OpenIntentDirectory(file_system, cluster_directory);
  const auto reserve =
      OpenDirectory(file_system, JoinPath(cluster_directory, kReserveDirectoryName));
  const std::string content = EncodeIntent(intent);
  for (int index = 0; intents && reserve && index < kReserveFileCount; ++index) {
    const std::string name = GetReserveFileName(node, index);
    const auto opened = file_system.OpenFile(**reserve, name, OpenMode::kWrite);
    if (!opened) continue;
    // The lock excludes this node's other renames until the link does.
    const ScopedDescriptor file(file_system, *opened);
    if (file_system.TryLockFile(*file) != true) continue;
    const auto metadata = file_system.GetMetadata(*file);
    if (!metadata || metadata->link_count != 1 || metadata->size == 0) continue;
    return file_system.WriteFile(*file, 0, content)
        .and_then([&] { return file_system.TruncateFile(*file, content.size()); })
        .and_then([&] { return file_system.SyncFile(*file); })
        .and_then(
            [&] { return file_system.LinkFile(**reserve, name, **intents, GetIntentName(intent)); })
        .and_then([&] { return file_system.SyncFile(**intents); });
  }
  return Fail(errc::no_space_on_device);
}

SystemResult<> CheckIntentDirectory(FileSystem& file_system, const std::string& cluster_directory) {
  return OpenIntentDirectory(file_system, cluster_directory)
      .and_then([&](const ScopedDescriptor& opened) { return file_system.GetMetadata(*opened); })
      .map([](const FileMetadata&) {});
}

SystemResult<std::optional<proto::Intent>> ReadIntent(FileSystem& file_system,
                                                      const std::string& cluster_directory,
                                                      const proto::Intent& intent) {
  const std::string name = GetIntentName(intent);
  return OpenIntentDirectory(file_system, cluster_directory)
      .and_then([&](const ScopedDescriptor& directory) {
        return ReadContent(file_system, *directory, name);
      })
      .map([&](const std::string& content) {
        proto::Intent stored;
        const bool is_valid = stored.ParseFromString(content) && stored.is_complete() &&
                              GetIntentName(stored) == name;
        return is_valid ? std::optional(stored) : std::nullopt;
      });
}

IntentList ListIntents(FileSystem& file_system, const std::string& cluster_directory) {
  const auto directory = OpenIntentDirectory(file_system, cluster_directory);
  auto entries = directory.and_then(
      [&](const ScopedDescriptor& opened) { return file_system.ListDirectory(*opened); });
  IntentList list;
  if (!entries) {
    if (entries.error() != errc::no_such_file_or_directory) list.result = Fail(entries.error());
    return list;
  }
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  for (const DirectoryEntry& entry : *entries) {
    SystemResult<std::optional<proto::Intent>> intent = ParseIntentName(entry.name);
    if (*intent && (*intent)->has_rename())
      intent = ReadIntent(file_system, cluster_directory, **intent);
    if (!intent) {
      list.result = Fail(intent.error());
    } else if (*intent) {
      list.intents.push_back(**std::move(intent));
    }
  }
  return list;
}

}  // namespace godwit::files
