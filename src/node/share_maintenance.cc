#include "node/share_maintenance.h"

#include <absl/time/time.h>

#include "file_store/names.h"
#include "file_store/quota_jobs.h"
#include "file_store/snapshot_jobs.h"
#include "files/handles/handle.h"
#include "identity/shares.h"
#include "namespace/recycling/calendar.h"
#include "namespace/recycling/recycle_bin.h"
#include "node/recycle_bin_expiry.h"
#include "volumes/mount_session.h"
#include "volumes/share_roots.h"

namespace godwit::node {
namespace {

using persistent::AdminResult;
using persistent::FailRequest;

constexpr Duration kMinCheckInterval = 1s;
constexpr Duration kCheckInterval = 60s;
constexpr Duration kRetryInterval = 600s;
constexpr char kDayFormat[] = "%Y-%m-%d";
constexpr char kHourFormat[] = "%Y-%m-%dT%H";
constexpr std::uint64_t kMaxQuotaBytes = std::uint64_t{1} << 62;

std::string FormatTime(const char* format, WallTime time) {
  return absl::FormatTime(format, absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string DescribeError(std::errc error) { return std::make_error_code(error).message(); }

files::ShareRetention DescribeRetention(const proto::ShareEntry& share) {
  return {share.path(), share.has_home_directories(), share.recycle_days()};
}

Task<std::vector<files::ShareRetention>> ListRetentions(identity::IdentityService& identities) {
  std::vector<files::ShareRetention> retentions;
  for (const proto::ShareEntry& share : co_await identities.ListShares())
    retentions.push_back(DescribeRetention(share));
  co_return retentions;
}

}  // namespace

ShareMaintenance::ShareMaintenance(Environment environment, Storage& storage,
                                   identity::IdentityService& identities, files::FileService& files,
                                   std::string cluster_directory, bool is_only_node)
    : environment_(environment),
      storage_(storage),
      identities_(identities),
      files_(files),
      cluster_directory_(std::move(cluster_directory)),
      is_only_node_(is_only_node) {
  files.GetRecycleBin().SetShareLister([&identities] { return ListRetentions(identities); });
}

void ShareMaintenance::HandleView(const cluster_log::View& view) {
  is_master_ = view.recovery_master == environment_.self.id && view.HasMember(environment_.self);
  if (is_master_ && scheduling_task_.IsEmpty()) scheduling_task_.Spawn(ScheduleJobs());
  if (clock_task_.IsEmpty()) clock_task_.Spawn(PublishClockIfUsed());
}

void ShareMaintenance::HandleShareChange() {
  timer_.Expire();
  cache_age_watcher_.HandleShareChange();
  if (clock_task_.IsEmpty()) clock_task_.Spawn(PublishClockIfUsed());
}

Task<> ShareMaintenance::PublishClockIfUsed() {
  files::Calendar& calendar = files_.GetCalendar();
  if (calendar.IsPublishing()) co_return;
  // One scan of the shares serves a burst of changes, and precedes the first expiry.
  co_await SleepFor(environment_.scheduler, kMinCheckInterval / 4);
  const auto shares = co_await identities_.ListShares();
  if (std::ranges::any_of(shares, &proto::ShareEntry::recycle_days)) calendar.StartPublishing();
}

Task<> ShareMaintenance::ScheduleJobs() {
  while (true) {
    co_await SleepFor(environment_.scheduler, kMinCheckInterval);
    if (!is_master_) co_return;
    for (const proto::ShareEntry& share : co_await identities_.ListShares()) {
      const WallTime now = environment_.scheduler.GetWallTime();
      if (share.recycle_days() > 0) {
        StartJob(share, "expire the deleted files",
                 fmt::format("{} {}", FormatTime(kDayFormat, now), share.recycle_days()),
                 &ShareMaintenance::ExpireDeletedFiles);
      }
      if (share.hourly_snapshots() + share.daily_snapshots() > 0) {
        StartJob(share, "take a snapshot",
                 fmt::format("{} {} {}", FormatTime(kHourFormat, now), share.hourly_snapshots(),
                             share.daily_snapshots()),
                 &ShareMaintenance::TakeSnapshots);
      }
    }
    co_await timer_.WaitFor(kCheckInterval);
  }
}

void ShareMaintenance::StartJob(const proto::ShareEntry& share, const char* name, std::string key,
                                JobFunction function) {
  Job& job = jobs_[{share.name(), name}];
  key += share.path();
  if (job.is_running || (job.last_key == key && environment_.scheduler.GetTime() < job.retry_time))
    return;
  job.is_running = true;
  job_tasks_.Spawn(RunJob(share, name, std::move(key), function, job));
}

Task<> ShareMaintenance::RunJob(proto::ShareEntry share, const char* name, std::string key,
                                JobFunction function, Job& job) {
  const auto tree = co_await ConnectShare(share.name());
  Result<void, std::string> result;
  if (tree) {
    result = co_await (this->*function)(share, **tree);
  } else {
    result = Fail(tree.error().message);
  }
  job.is_running = false;
  timer_.Expire();  // The settings can have changed meanwhile.
  job.last_key = std::move(key);
  job.retry_time = result ? Time::max() : environment_.scheduler.GetTime() + kRetryInterval;
  if (result) co_return;
  environment_.counters.Increment("shares.maintenance_failures");
  environment_.logger.error("cannot {} of share={:?}: {}", name, share.name(), result.error());
}

Task<Result<void, std::string>> ShareMaintenance::ExpireDeletedFiles(const proto::ShareEntry& share,
                                                                     const files::Tree& tree) {
  const files::Calendar::Estimate now = co_await files_.GetCalendar().EstimateTime();
  if (now.clock_count == 1 && !is_only_node_)
    co_return Fail(std::string("no other node's clock confirms the date"));
  const files::ShareRetention retention = DescribeRetention(share);
  const std::vector<files::ShareRetention> shares = co_await ListRetentions(identities_);
  co_return co_await RecycleBinExpiry({storage_, files_, cluster_directory_}, tree, retention,
                                      shares, now.earliest_time)
      .ExpireBins();
}

Task<Result<void, std::string>> ShareMaintenance::TakeSnapshots(const proto::ShareEntry& share,
                                                                const files::Tree& tree) {
  if (!files::IsCephfs(tree.root->mount.info)) co_return Fail(std::string("it is not on CephFS"));
  // The snapshots belong to the directory, so each of its shares gets at least its own count.
  std::uint32_t hourly_count = 0;
  std::uint32_t daily_count = 0;
  for (const proto::ShareEntry& other : co_await identities_.ListShares()) {
    if (other.path() != share.path()) continue;
    hourly_count = std::max(hourly_count, other.hourly_snapshots());
    daily_count = std::max(daily_count, other.daily_snapshots());
  }
  const WallTime now = environment_.scheduler.GetWallTime();
  bool is_above_limit = paths_above_snapshot_limit_.contains(share.path());
  const SystemResult<> rotated =
      co_await storage_.Run(MakeVolumeJobKey(share.file_system_id()), [&](FileSystem& file_system) {
        const auto rotate = [&](const char* prefix, const char* format, std::size_t count) {
          if (count == 0) return SystemResult<>();
          return files::RotateCephSnapshots(file_system, *tree.root->descriptor, prefix,
                                            FormatTime(format, now), count, is_above_limit);
        };
        const SystemResult<> hourly = rotate("godwit-hourly-", kHourFormat, hourly_count);
        return rotate("godwit-daily-", kDayFormat, daily_count).and_then([&] { return hourly; });
      });
  paths_above_snapshot_limit_.erase(share.path());
  if (is_above_limit) paths_above_snapshot_limit_.insert(share.path());
  if (rotated == Fail(std::errc::too_many_links)) {
    co_return Fail(fmt::format(
        "CephFS keeps fewer than snapshot_count={} per directory; raise its mds_max_snaps_per_dir",
        hourly_count + daily_count));
  }
  co_return rotated.map_error(DescribeError);
}

Task<Result<files::TreePointer, persistent::Error>> ShareMaintenance::ConnectShare(
    const std::string& name) {
  const auto share = co_await identities_.FindShare(name);
  if (!share) co_return FailRequest(Status::kObjectNameNotFound, "share={:?} does not exist", name);
  const access::TokenOptions root{.user_sid = access::MakeUnixSid({access::UnixIdType::kUser, 0}),
                                  .has_backup_intent = true};
  files::TreeOptions options{.root_path = share->path(),
                             .file_system_id = share->file_system_id(),
                             .volume = identity::GetVolumeIdentity(*share),
                             .token = std::make_shared<access::Token>(root),
                             .identities = &identities_.GetIdentityMap(),
                             .max_cache_age = identity::GetMaxCacheAge(*share)};
  const auto tree = co_await files_.ConnectTree(std::move(options));
  if (tree) co_return *tree;
  co_return FailRequest(tree.error(), "cannot connect to share={:?}: {}", name,
                        GetStatusName(tree.error()));
}

Task<AdminResult> ShareMaintenance::CheckSnapshotSchedule(const proto::ShareSetRequest& request) {
  if (request.hourly_snapshots() == 0 && request.daily_snapshots() == 0)
    co_return proto::AdminResponse();
  const auto tree = co_await ConnectShare(request.name());
  if (!tree) co_return Fail(tree.error());
  const MountInfo& mount = (*tree)->root->mount.info;
  if (files::IsCephfs(mount)) co_return proto::AdminResponse();
  co_return FailRequest(
      Status::kNotSupported,
      "share={:?} is on a file system of type={:?}, and only CephFS has scheduled "
      "snapshots; schedule them on the storage, and set smb.snapshot_directory",
      request.name(), mount.type);
}

Task<AdminResult> ShareMaintenance::SetQuota(const proto::QuotaSetRequest& request) {
  if (request.limit_bytes() > kMaxQuotaBytes) {
    co_return FailRequest(Status::kInvalidParameter,
                          "limit_bytes={} is invalid; expected at most {}", request.limit_bytes(),
                          kMaxQuotaBytes);
  }
  const auto tree = co_await ConnectShare(request.share());
  if (!tree) co_return Fail(tree.error());
  // The handle has the stored path, and keeps the directories above it from being renamed.
  const auto opened =
      co_await files_.Open(**tree, request.path(), {.kind = files::FileKind::kDirectory});
  if (!opened) {
    co_return FailRequest(opened.error(), "cannot open the directory at path={:?}: {}",
                          request.path(), GetStatusName(opened.error()));
  }
  const files::Tree& volume = *opened->handle->tree;
  const std::string path = volume.options.path_in_share + opened->handle->opened_path.get();
  const std::string type = volume.root->mount.info.type;
  const SystemResult<> set =
      co_await storage_.Run(GetJobKey(*opened->handle), [&](FileSystem& file_system) {
        return files::SetQuota(file_system, *(*tree)->root, path, request.limit_bytes());
      });
  std::ignore = co_await files_.Close(*opened->handle);
  if (set) co_return proto::AdminResponse();
  if (set.error() == std::errc::operation_not_supported) {
    co_return FailRequest(
        Status::kNotSupported,
        "path={:?} is on a file system of type={:?} that enforces no quotas of directories; "
        "expected CephFS, or XFS or ext4 with the mount option prjquota. A quota of an NFS "
        "export is set on its server",
        request.path(), type);
  }
  co_return FailRequest(files::ToStatus(set), "cannot set the quota of path={:?}: {}",
                        request.path(), DescribeError(set.error()));
}

Task<AdminResult> ShareMaintenance::ListQuotas(const proto::QuotaListRequest& request) {
  const auto tree = co_await ConnectShare(request.share());
  if (!tree) co_return Fail(tree.error());
  const auto page = co_await storage_.Run(
      MakeVolumeJobKey((*tree)->options.file_system_id), [&](FileSystem& file_system) {
        return files::ListQuotas(file_system, *(*tree)->root, request.start_after());
      });
  if (!page) {
    co_return FailRequest(files::ToStatus(page), "cannot read the quotas of share={:?}: {}",
                          request.share(), DescribeError(page.error()));
  }
  proto::AdminResponse response;
  response.mutable_quota_list()->set_next(page->next);
  for (const auto& [path, quota] : page->quotas) {
    proto::QuotaListResponse::Quota& entry = *response.mutable_quota_list()->add_quotas();
    entry.set_path(files::EscapeName(path).erase(0, 1));
    entry.set_limit_bytes(quota.limit_bytes);
    entry.set_used_bytes(quota.used_bytes);
  }
  co_return response;
}

}  // namespace godwit::node
