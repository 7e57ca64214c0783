#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/task.h"
#include "notification/notifier.h"
#include "volumes/volume_callbacks.h"

namespace godwit::files {

// Overflows the watches that see a change through another mount of its file system. It runs in the
// background, because that mount can be blocked. It sends no names, because a rename can give the
// other path to another directory at any time.
class AliasNotifier {
 public:
  AliasNotifier(Scheduler& scheduler, notification::Notifier& notifier,
                const VolumeCallbacks& volumes)
      : scheduler_(scheduler), notifier_(notifier), volumes_(volumes) {}

  // `is_directory_removed`: it also concerns the watches of `path` itself.
  void AddChange(std::uint32_t file_system_id, std::string_view path, notification::Filter filter,
                 bool is_directory_removed = false);

 private:
  struct Change {
    notification::Filter filter = notification::Filter::kNone;
    bool is_directory_removed = false;
  };

  struct Volume {
    std::map<std::string, Change> changes;  // By path.
    RootAliases aliases;                    // The latest that were read.
    bool has_dropped_change = false;
    bool is_running = false;
  };

  Task<> ReportChanges(std::uint32_t file_system_id, Volume& volume);
  void OverflowAliases(const RootAliases& aliases, std::string_view path, Change change);

  Scheduler& scheduler_;
  notification::Notifier& notifier_;
  const VolumeCallbacks& volumes_;
  std::map<std::uint32_t, Volume> volumes_by_id_;
  TaskScope tasks_;
};

}  // namespace godwit::files
