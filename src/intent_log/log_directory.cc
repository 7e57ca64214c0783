#include "intent_log/log_directory.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/parse_integer.h"
#include "intent_log/log_file.h"

namespace godwit::intent_log {
namespace {

using std::errc;

constexpr char kDirectoryName[] = "intent-logs";

SystemResult<ScopedDescriptor> OpenDirectory(FileSystem& file_system, const std::string& path) {
  return file_system.OpenRoot(path).map(
      [&](Descriptor directory) { return ScopedDescriptor(file_system, directory); });
}

SystemResult<ScopedDescriptor> OpenLogDirectory(FileSystem& file_system,
                                                const std::string& cluster_directory) {
  return OpenDirectory(file_system, fmt::format("{}/{}", cluster_directory, kDirectoryName));
}

// The writer can have died between a write and its sync. A power loss must not undo what a reader
// has acted on, so the reader completes that sync.
SystemResult<LogContent> ReadLogFile(FileSystem& file_system, Descriptor directory,
                                     const std::string& name) {
  const auto opened = file_system.OpenFile(directory, name, OpenMode::kRead);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor file(file_system, *opened);
  std::string data;
  return file_system.SyncFile(*file)
      .and_then([&] { return file_system.GetMetadata(*file); })
      .and_then([&](const FileMetadata& metadata) {
        data.resize(metadata.size);
        return file_system.ReadFile(*file, 0, data);
      })
      .and_then([&](std::size_t size) {
        return size == data.size() ? ParseLogFile(data) : Fail(errc::io_error);
      });
}

// A fenced mount can report every name as absent, but then fails this call.
SystemResult<> CheckMount(FileSystem& file_system, const ScopedDescriptor& directory) {
  return file_system.GetMetadata(*directory).map([](const FileMetadata&) {});
}

}  // namespace

std::string FormatLogName(Member writer, Generation generation) {
  return fmt::format("{}.{:016x}.{}", writer.id, ToInteger(writer.incarnation), generation);
}

bool IsDeadLog(const std::string& name, const cluster_log::View& view) {
  const auto generation = ParseInteger<std::uint64_t>(name.substr(name.rfind('.') + 1));
  // A later generation is that of a member which this node does not know yet.
  if (!generation || Generation{*generation} > view.generation) return false;
  const auto is_writer = [&](Member member) {
    return name == FormatLogName(member, Generation{*generation});
  };
  return std::ranges::none_of(view.members, is_writer) &&
         std::ranges::none_of(view.evicted, is_writer);
}

SystemResult<ScopedDescriptor> CreateLogDirectory(FileSystem& file_system,
                                                  const std::string& cluster_directory) {
  return OpenDirectory(file_system, cluster_directory)
      .and_then([&](const ScopedDescriptor& parent) {
        const auto created = file_system.CreateDirectory(*parent, kDirectoryName, 0700);
        const bool exists = created || file_system.GetMetadataAt(*parent, kDirectoryName);
        return exists ? file_system.SyncFile(*parent) : created;
      })
      .and_then([&] { return OpenLogDirectory(file_system, cluster_directory); });
}

SystemResult<ScopedDescriptor> OpenLogFile(FileSystem& file_system,
                                           const std::string& cluster_directory,
                                           const std::string& name, OpenMode mode) {
  return OpenLogDirectory(file_system, cluster_directory)
      .and_then([&](const ScopedDescriptor& directory) {
        return file_system.OpenFile(*directory, name, mode);
      })
      .map([&](Descriptor file) { return ScopedDescriptor(file_system, file); });
}

SystemResult<wire::DeadLogs> ReadDeadLogs(FileSystem& file_system,
                                          const std::string& cluster_directory,
                                          const cluster_log::View& view,
                                          const std::set<std::string>& known_names) {
  wire::DeadLogs result;
  const auto directory = OpenLogDirectory(file_system, cluster_directory);
  if (!directory) {
    if (directory.error() != errc::no_such_file_or_directory) return Fail(directory.error());
    return OpenDirectory(file_system, cluster_directory)
        .and_then([&](const ScopedDescriptor& parent) { return CheckMount(file_system, parent); })
        .map([&] { return result; });
  }
  auto entries = file_system.ListDirectory(**directory);
  if (!entries) return Fail(entries.error());
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  auto& logs = *result.mutable_logs();
  for (const DirectoryEntry& entry : *entries) {
    if (known_names.contains(entry.name)) {
      logs[entry.name];
    } else if (IsDeadLog(entry.name, view)) {
      const auto content = ReadLogFile(file_system, **directory, entry.name);
      if (content) logs[entry.name] = content->EncodeSnapshot();
      if (!content && content.error() != errc::no_such_file_or_directory)
        return Fail(content.error());
    }
  }
  const bool has_all_known_logs = std::ranges::all_of(
      known_names, [&](const std::string& name) { return logs.contains(name); });
  return (has_all_known_logs ? SystemResult<>() : file_system.SyncFile(**directory))
      .and_then([&] { return CheckMount(file_system, *directory); })
      .map([&] { return std::move(result); });
}

SystemResult<> RemoveLogFile(FileSystem& file_system, const std::string& cluster_directory,
                             const std::string& name) {
  const auto removed = OpenLogDirectory(file_system, cluster_directory)
                           .and_then([&](const ScopedDescriptor& directory) {
                             return file_system.UnlinkFile(*directory, name);
                           });
  return removed == Fail(errc::no_such_file_or_directory) ? SystemResult<>() : removed;
}

}  // namespace godwit::intent_log
