#pragma once

#include <map>
#include <set>
#include <string>

#include "effects/poll_timer.h"
#include "files/file_service.h"
#include "identity/identity_service.h"
#include "node/cache_age_watcher.h"
#include "persistent/administration.h"

namespace godwit::node {

// What the cluster does to the shares' storage by itself or for an administrator: the expiry of
// deleted files, scheduled snapshots, and quotas.
//
// The recovery master runs the periodic jobs. They are idempotent and keep their state on the
// storage, so a new master repeats them.
class ShareMaintenance {
 public:
  ShareMaintenance(Environment environment, Storage& storage, identity::IdentityService& identities,
                   files::FileService& files, std::string cluster_directory, bool is_only_node);

  void HandleView(const cluster_log::View& view);
  void HandleShareChange();

  // Fails if the request schedules snapshots on storage that cannot take them.
  Task<persistent::AdminResult> CheckSnapshotSchedule(const proto::ShareSetRequest& request);
  Task<persistent::AdminResult> SetQuota(const proto::QuotaSetRequest& request);
  Task<persistent::AdminResult> ListQuotas(const proto::QuotaListRequest& request);

 private:
  using JobFunction = Task<Result<void, std::string>> (ShareMaintenance::*)(
      const proto::ShareEntry&, const files::Tree&);
  struct Job {
    bool is_running = false;
    std::string last_key;  // The period and the settings.
    Time retry_time;       // For that key.
  };

  Task<> PublishClockIfUsed();
  Task<> ScheduleJobs();
  // Does nothing if the job `name` has been completed for `key`.
  void StartJob(const proto::ShareEntry& share, const char* name, std::string key,
                JobFunction function);
  Task<> RunJob(proto::ShareEntry share, const char* name, std::string key, JobFunction function,
                Job& job);
  Task<Result<void, std::string>> ExpireDeletedFiles(const proto::ShareEntry& share,
                                                     const files::Tree& tree);
  Task<Result<void, std::string>> TakeSnapshots(const proto::ShareEntry& share,
                                                const files::Tree& tree);
  // No permission restricts the tree.
  Task<Result<files::TreePointer, persistent::Error>> ConnectShare(const std::string& name);

  Environment environment_;
  Storage& storage_;
  identity::IdentityService& identities_;
  files::FileService& files_;
  const std::string cluster_directory_;
  const bool is_only_node_;  // Of those that are configured.
  bool is_master_ = false;
  std::map<std::pair<std::string, std::string>, Job> jobs_;  // By share and name.
  std::set<std::string> paths_above_snapshot_limit_;         // See RotateCephSnapshots.
  PollTimer timer_{environment_.scheduler};
  CacheAgeWatcher cache_age_watcher_{identities_, files_};
  TaskScope job_tasks_;
  TaskScope clock_task_;
  TaskScope scheduling_task_;
};

}  // namespace godwit::node
