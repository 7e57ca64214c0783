#include "intent_log/legacy_intents.h"

#include <functional>

namespace godwit::intent_log {
namespace {

constexpr std::size_t kMaxIntentSize = 64 << 10;

// Calls `visit(directory, file_name)` until that fails. It ignores a file that has been removed.
SystemResult<> VisitFiles(FileSystem& file_system, Descriptor parent, const std::string& name,
                          auto visit) {
  const auto opened = file_system.OpenFile(parent, name, OpenMode::kRead);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  const auto entries = file_system.ListDirectory(*directory);
  if (!entries) return Fail(entries.error());
  for (const DirectoryEntry& entry : *entries) {
    const SystemResult<> result = visit(*directory, entry.name);
    if (!result && result.error() != std::errc::no_such_file_or_directory) return result;
  }
  return {};
}

}  // namespace

SystemResult<LogContent> ReadLegacyIntents(FileSystem& file_system, Descriptor cluster_directory) {
  LogContent content;
  std::string buffer(kMaxIntentSize, '\0');
  const auto read_intent = [&](Descriptor directory, const std::string& name) {
    return file_system.OpenFile(directory, name, OpenMode::kRead)
        .and_then([&](Descriptor file) {
          return file_system.ReadFile(*ScopedDescriptor(file_system, file), 0, buffer);
        })
        .map([&](std::size_t size) {
          const auto kind =
              name.starts_with("rename") ? IntentKind::kRename : IntentKind::kDeletion;
          content.intents.Insert({{kind, name}, buffer.substr(0, size)});
        });
  };
  return VisitFiles(file_system, cluster_directory, kLegacyLogName, read_intent).map([&] {
    return std::move(content);
  });
}

SystemResult<> RemoveLegacyIntents(FileSystem& file_system, Descriptor cluster_directory) {
  for (const std::string name : {"intent-reserve", kLegacyLogName}) {
    const auto removed =
        VisitFiles(file_system, cluster_directory, name,
                   std::bind_front(&FileSystem::UnlinkFile, &file_system))
            .and_then([&] { return file_system.RemoveDirectory(cluster_directory, name); });
    if (!removed && removed.error() != std::errc::no_such_file_or_directory) return removed;
  }
  return {};
}

}  // namespace godwit::intent_log
