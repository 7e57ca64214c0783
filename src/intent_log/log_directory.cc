#include "intent_log/log_directory.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/parse_integer.h"
#include "intent_log/legacy_intents.h"
#include "intent_log/log_file.h"

namespace godwit::intent_log {
namespace {

using std::errc;

using LogMap = google::protobuf::Map<std::string, wire::Batch>;

constexpr char kDirectoryName[] = "intent-logs";

SystemResult<> IgnoreAbsence(SystemResult<> result) {
  return result == Fail(errc::no_such_file_or_directory) ? SystemResult<>() : result;
}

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

// Adds the logs of the directory to `logs`.
SystemResult<> ReadLogDirectory(FileSystem& file_system, Descriptor directory,
                                const cluster_log::View& view,
                                const std::set<std::string>& known_names, LogMap& logs) {
  auto entries = file_system.ListDirectory(directory);
  if (!entries) return Fail(entries.error());
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  for (const DirectoryEntry& entry : *entries) {
    if (known_names.contains(entry.name)) {
      logs[entry.name];
    } else if (IsDeadLog(entry.name, view)) {
      const auto content = ReadLogFile(file_system, directory, entry.name);
      if (content) logs[entry.name] = content->EncodeSnapshot();
      if (const auto read = IgnoreAbsence(content.map([](const LogContent&) {})); !read)
        return read;
    }
  }
  const auto exists = [&](const std::string& name) { return logs.contains(name); };
  return std::ranges::all_of(known_names, exists) ? SystemResult<>()
                                                  : file_system.SyncFile(directory);
}

SystemResult<> ReadLegacyLog(FileSystem& file_system, Descriptor cluster_directory, bool is_known,
                             LogMap& logs) {
  const SystemResult<> read =
      is_known ? file_system.GetMetadataAt(cluster_directory, kLegacyLogName)
                     .map([&](const FileMetadata&) { logs[kLegacyLogName]; })
               : ReadLegacyIntents(file_system, cluster_directory).map([&](const LogContent& log) {
                   logs[kLegacyLogName] = log.EncodeSnapshot();
                 });
  if (read != Fail(errc::no_such_file_or_directory)) return read;
  return is_known ? file_system.SyncFile(cluster_directory) : SystemResult<>();
}

}  // namespace

std::string FormatLogName(Member writer, Generation generation) {
  return fmt::format("{}.{:016x}.{}", writer.id, ToInteger(writer.incarnation), generation);
}

bool IsDeadLog(const std::string& name, const cluster_log::View& view) {
  if (name == kLegacyLogName) return true;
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
  const auto parent = OpenDirectory(file_system, cluster_directory);
  if (!parent) return Fail(parent.error());
  wire::DeadLogs result;
  LogMap& logs = *result.mutable_logs();
  return ReadLegacyLog(file_system, **parent, known_names.contains(kLegacyLogName), logs)
      .and_then([&]() -> SystemResult<> {
        const auto directory = OpenLogDirectory(file_system, cluster_directory);
        if (!directory) return IgnoreAbsence(Fail(directory.error()));
        return ReadLogDirectory(file_system, **directory, view, known_names, logs);
      })
      // A fenced mount can report every name as absent, but then fails this call.
      .and_then([&] { return file_system.GetMetadata(**parent); })
      .map([&](const FileMetadata&) { return std::move(result); });
}

SystemResult<> RemoveLogFile(FileSystem& file_system, const std::string& cluster_directory,
                             const std::string& name) {
  if (name == kLegacyLogName) {
    return OpenDirectory(file_system, cluster_directory).and_then([&](const auto& parent) {
      return RemoveLegacyIntents(file_system, *parent);
    });
  }
  return IgnoreAbsence(
      OpenLogDirectory(file_system, cluster_directory).and_then([&](const auto& directory) {
        return file_system.UnlinkFile(*directory, name);
      }));
}

SystemResult<> EndStoredIntents(FileSystem& file_system, const std::string& cluster_directory,
                                IntentKind kind) {
  const auto stored =
      ReadDeadLogs(file_system, cluster_directory, {.generation = Generation{UINT64_MAX}}, {});
  if (!stored) return Fail(stored.error());
  LogContent ends;
  for (const auto& [name, snapshot] : stored->logs()) {
    for (const wire::Intent& intent : snapshot.intents()) {
      if (const IntentId id = Decode(intent.id()); id.kind == kind) ends.tombstones.Insert({id});
    }
  }
  if (ends.tombstones.IsEmpty()) return {};
  const wire::Batch snapshot = ends.EncodeSnapshot();
  LogFile file(cluster_directory, "offline.0");
  return file.Reserve(file_system, snapshot.ByteSizeLong()).and_then([&] {
    return file.WriteSnapshot(file_system, snapshot);
  });
}

}  // namespace godwit::intent_log
