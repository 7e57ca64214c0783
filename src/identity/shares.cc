#include "identity/shares.h"

#include <algorithm>
#include <vector>

#include <absl/strings/str_split.h>

#include "cluster_log/directory.h"
#include "identity/accounts.h"
#include "identity/id_map.h"

namespace godwit::identity {
namespace {

using proto::ShareAccessRequest;
using NameList = google::protobuf::RepeatedPtrField<std::string>;

// Of a share's lists together. It bounds the size of a record.
constexpr int kMaxListedNameCount = 4000;
constexpr std::size_t kMaxPathSize = 4095;
constexpr std::size_t kMaxPatternListSize = 64 << 10;
constexpr std::size_t kMaxPatternSize = 255;
constexpr std::uint32_t kMaxRecycleDays = 3650;
constexpr std::uint32_t kMaxSnapshotCount = 1000;

// The result ends in '/', so it is a prefix of exactly the results for its subdirectories.
std::string NormalizeDirectory(const std::string& path) {
  std::string normalized = "/";
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (name == "..") {
      normalized.resize(normalized.rfind('/', normalized.size() - 2) + 1);
    } else if (name != ".") {
      normalized += name + '/';
    }
  }
  return normalized;
}

bool HasOverlap(const std::string& left_path, const std::string& right_path) {
  const std::string left = NormalizeDirectory(left_path);
  const std::string right = NormalizeDirectory(right_path);
  return left.starts_with(right) || right.starts_with(left);
}

SystemResult<FileMetadata> GetMetadataWithoutLinks(FileSystem& file_system,
                                                   const std::string& path) {
  return file_system.OpenRoot("/")
      .and_then([&](Descriptor descriptor) {
        const ScopedDescriptor root(file_system, descriptor);
        return file_system.OpenFile(*root, path.substr(1), OpenMode::kPath);
      })
      .and_then([&](Descriptor descriptor) {
        return file_system.GetMetadata(*ScopedDescriptor(file_system, descriptor));
      });
}

// A second mount has another path and can have another device, but it has the same inode numbers.
// New volumes assign equal numbers too, so the subdirectory has a name that is not common.
bool OverlapsOtherMount(FileSystem& file_system, const std::string& path,
                        const std::string& cluster_directory) {
  const auto read_inodes = [&](const std::string& directory) {
    return GetMetadataWithoutLinks(file_system, directory + ".").and_then([&](const auto& parent) {
      const std::string child_path = directory + std::string(cluster_log::kIncarnationDirectory);
      return GetMetadataWithoutLinks(file_system, child_path).map([&](const auto& child) {
        return std::pair(parent.inode, child.inode);
      });
    });
  };
  const std::string share = NormalizeDirectory(path);
  const std::string cluster = NormalizeDirectory(cluster_directory);
  const auto inodes = read_inodes(cluster);
  if (!inodes) return false;
  for (std::size_t index = 0; index < share.size(); ++index) {
    if (share[index] == '/' && read_inodes(share.substr(0, index + 1)) == inodes) return true;
  }
  for (std::size_t index = 0; index + 1 < cluster.size(); ++index) {
    if (cluster[index] == '/' && read_inodes(share + cluster.substr(index + 1)) == inodes)
      return true;
  }
  return false;
}

RequestResult<proto::ShareEntry> GetShare(const Records& records, std::string_view name) {
  if (auto share = records.FindRecord(kShares, name)) return std::move(*share);
  return FailRequest(Status::kObjectNameNotFound, "share={:?} does not exist",
                     name.substr(0, kMaxNameSize));
}

// Returns false if `name` was on neither list.
bool RemoveFromLists(proto::ShareEntry& share, const std::string& name) {
  for (NameList* list : {share.mutable_read_list(), share.mutable_write_list()}) {
    const auto entry = std::find(list->begin(), list->end(), name);
    if (entry == list->end()) continue;
    list->erase(entry);
    return true;
  }
  return false;
}

RequestResult<> MoveToList(const Records& records, proto::ShareEntry& share, std::string name,
                           Access access) {
  if (name != kEveryUser) {
    auto account = FindAccount(records, name);
    if (!account) return DescribeAbsentAccount("user or group", name);
    name = std::move(account->name);
  }
  RemoveFromLists(share, name);
  if (access == ShareAccessRequest::READ) share.add_read_list(name);
  if (access == ShareAccessRequest::WRITE) share.add_write_list(name);
  if (share.read_list_size() + share.write_list_size() <= kMaxListedNameCount) return {};
  return FailRequest(Status::kInsufficientResources,
                     "share={:?} cannot list more than {} names; list a group instead",
                     share.name(), kMaxListedNameCount);
}

RequestResult<> ValidatePatterns(const std::string& patterns) {
  if (patterns.size() > kMaxPatternListSize) {
    return FailRequest(Status::kInvalidParameter, "blocked_names has size={}; expected at most {}",
                       patterns.size(), kMaxPatternListSize);
  }
  if (patterns.empty()) return {};
  for (const std::string& pattern : std::vector<std::string>(absl::StrSplit(patterns, ','))) {
    if (pattern.empty() || pattern.size() > kMaxPatternSize ||
        pattern.find_first_of(R"(/\:<>"|)") != std::string::npos || pattern.starts_with(' ')) {
      return FailRequest(Status::kInvalidParameter,
                         "blocked_names has pattern={:?}; expected a file name, which can have * "
                         "and ?, and no leading space",
                         pattern.substr(0, kMaxPatternSize));
    }
  }
  return {};
}

RequestResult<> SetProtection(proto::ShareEntry& share, const proto::ShareSetRequest& request) {
  for (const auto& [name, value, max_value] :
       {std::tuple("recycle_days", request.recycle_days(), kMaxRecycleDays),
        std::tuple("hourly_snapshots", request.hourly_snapshots(), kMaxSnapshotCount),
        std::tuple("daily_snapshots", request.daily_snapshots(), kMaxSnapshotCount)}) {
    if (value > max_value) {
      return FailRequest(Status::kInvalidParameter, "{}={} is invalid; expected 0 to {}", name,
                         value, max_value);
    }
  }
  if (request.has_recycle_days()) share.set_recycle_days(request.recycle_days());
  if (request.has_hourly_snapshots()) share.set_hourly_snapshots(request.hourly_snapshots());
  if (request.has_daily_snapshots()) share.set_daily_snapshots(request.daily_snapshots());
  if (request.has_blocked_names()) share.set_blocked_names(request.blocked_names());
  return ValidatePatterns(request.blocked_names());
}

RequestResult<> PutWithOptions(Records& records, proto::ShareEntry share,
                               const proto::ShareSetRequest& request) {
  if (request.has_allows_guests()) share.set_allows_guests(request.allows_guests());
  // A request that lets guests read never lets them write, whatever the share allowed before.
  if (request.has_allows_guests() || request.has_allows_guest_writes()) {
    share.set_allows_guest_writes(request.allows_guest_writes());
  }
  if (request.has_gid()) {
    if (auto validated = ValidateUnixId("gid", request.gid()); !validated) return validated;
    share.set_gid(request.gid());
  }
  if (request.has_max_cache_age_seconds()) {
    if (request.max_cache_age_seconds() > kMaxCacheAgeSeconds) {
      return FailRequest(Status::kInvalidParameter,
                         "max_cache_age_seconds={} is invalid; expected 0 to {}",
                         request.max_cache_age_seconds(), kMaxCacheAgeSeconds);
    }
    share.set_max_cache_age_seconds(request.max_cache_age_seconds());
  }
  if (auto set = SetProtection(share, request); !set) return set;
  if (request.checks_traversal()) share.clear_traverse_bypass_time();
  if (request.has_is_storage_exclusive())
    share.set_is_storage_exclusive(request.is_storage_exclusive());
  if (request.has_requires_existing_home())
    share.set_requires_existing_home(request.requires_existing_home());
  if (request.has_is_dfs_root()) share.set_is_dfs_root(request.is_dfs_root());
  if (request.has_is_continuously_available())
    share.set_is_continuously_available(request.is_continuously_available());
  if (request.has_hides_unreadable_entries())
    share.set_hides_unreadable_entries(request.hides_unreadable_entries());
  records.PutRecord(kShares, share.name(), share);
  return {};
}

}  // namespace

SystemResult<bool> IsMountPoint(FileSystem& file_system, const std::string& path) {
  return GetMetadataWithoutLinks(file_system, path).and_then([&](const FileMetadata& directory) {
    return GetMetadataWithoutLinks(file_system, path.substr(0, path.rfind('/')) + "/.")
        .map([&](const FileMetadata& parent) { return directory.device != parent.device; });
  });
}

RequestResult<ShareDirectory> InspectShareDirectory(FileSystem& file_system,
                                                    const std::string& path,
                                                    const std::string& cluster_directory,
                                                    std::span<const std::string> private_paths) {
  if (!path.starts_with('/') || path.size() > kMaxPathSize ||
      path.find('\0') != std::string::npos) {
    return FailRequest(Status::kInvalidParameter, "path={:?} is invalid; expected an absolute path",
                       path.substr(0, kMaxPathSize));
  }
  for (const std::string& private_path : private_paths) {
    if (!private_path.starts_with('/') || !HasOverlap(path, private_path)) continue;
    return FailRequest(Status::kInvalidParameter, "path={:?} overlaps the node's own {:?}", path,
                       private_path);
  }
  if (HasOverlap(path, cluster_directory) ||
      OverlapsOtherMount(file_system, path, cluster_directory)) {
    return FailRequest(Status::kInvalidParameter, "path={:?} overlaps the cluster directory {:?}",
                       path, cluster_directory);
  }
  std::string normalized = NormalizeDirectory(path);
  normalized.pop_back();
  auto metadata = GetMetadataWithoutLinks(file_system, normalized);
  if (metadata && metadata->type != FileType::kDirectory) {
    metadata = Fail(std::errc::not_a_directory);
  }
  const auto is_mount_point =
      metadata.and_then([&](const auto&) { return IsMountPoint(file_system, normalized); });
  if (is_mount_point)
    return ShareDirectory{normalized, metadata->gid, metadata->device, *is_mount_point};
  return FailRequest(Status::kInvalidParameter,
                     "path={:?} is invalid: {}; expected an existing directory on the shared "
                     "storage, and no symbolic link in its path",
                     path, std::make_error_code(is_mount_point.error()).message());
}

RequestResult<> CreateShare(Records& records, const proto::ShareSetRequest& request,
                            const ShareDirectory& directory) {
  if (auto name = ValidateName("share", request.name()); !name) return name;
  if (FoldName(request.name()) == "ipc$") {
    return FailRequest(Status::kInvalidParameter, "share={:?} is reserved by SMB", request.name());
  }
  if (const auto existing = records.FindRecord(kShares, request.name())) {
    return FailRequest(Status::kObjectNameCollision, "share={:?} already exists", existing->name());
  }
  proto::ShareEntry share;
  share.set_name(request.name());
  share.set_path(directory.path);
  share.set_gid(SquashRootGid(directory.gid));
  share.set_traverse_bypass_time(0);
  share.set_has_home_directories(request.has_home_directories());
  if (share.has_home_directories()) {
    share.set_home_rank(1);
    records.ScanRecords(kShares, "", [&](const proto::ShareEntry& other) {
      share.set_home_rank(std::max(share.home_rank(), other.home_rank() + 1));
      return true;
    });
  }
  RequestResult<> result;
  for (const std::string& user : request.read_list()) {
    if (result) result = MoveToList(records, share, user, ShareAccessRequest::READ);
  }
  for (const std::string& user : request.write_list()) {
    if (result) result = MoveToList(records, share, user, ShareAccessRequest::WRITE);
  }
  return result.and_then([&] { return PutWithOptions(records, std::move(share), request); });
}

RequestResult<> UpdateShare(Records& records, const proto::ShareSetRequest& request, WallTime now) {
  if (!request.path().empty() || !request.read_list().empty() || !request.write_list().empty()) {
    return FailRequest(Status::kInvalidParameter,
                       "path, read_list and write_list require create=true");
  }
  if (request.has_home_directories())
    return FailRequest(Status::kInvalidParameter, "has_home_directories requires create=true");
  if (request.has_file_system_id() && !request.adopt_directory()) {
    return FailRequest(Status::kInvalidParameter,
                       "file_system_id requires create=true or adopt_directory=true");
  }
  return GetShare(records, request.name()).and_then([&](proto::ShareEntry share) {
    if (request.has_checks_traversal() && !share.has_traverse_bypass_time())
      share.set_traverse_bypass_time(now.time_since_epoch() / 1s);
    return PutWithOptions(records, std::move(share), request);
  });
}

RequestResult<> RemoveShare(Records& records, std::string_view name) {
  return GetShare(records, name).map([&](const proto::ShareEntry& share) {
    records.DeleteRecord(kShares, share.name());
  });
}

RequestResult<> SetShareAccess(Records& records, const proto::ShareAccessRequest& request) {
  auto share = GetShare(records, request.share());
  if (!share) return Fail(share.error());
  if (request.kind() != proto::ShareAccessRequest::ANY) {
    const bool expects_user = request.kind() == proto::ShareAccessRequest::USER;
    const bool is_user = FindByName(records, kUsers, request.user()).has_value();
    if (is_user != expects_user && FindAccount(records, request.user())) {
      return FailRequest(Status::kObjectNameNotFound, "name={:?} is not a {}", request.user(),
                         expects_user ? "user" : "group");
    }
  }
  return MoveToList(records, *share, request.user(), request.access()).map([&] {
    records.PutRecord(kShares, share->name(), *share);
  });
}

void RevokeAllShareAccess(Records& records, const std::string& name) {
  records.ScanRecords(kShares, "", [&](proto::ShareEntry share) {
    if (RemoveFromLists(share, name)) records.PutRecord(kShares, share.name(), share);
    return true;
  });
}

void RenameInShareLists(Records& records, const std::string& old_name,
                        const std::string& new_name) {
  records.ScanRecords(kShares, "", [&](const proto::ShareEntry& stored) {
    // Unlike the scan, this sees an earlier rename of the same transaction.
    proto::ShareEntry share = records.FindRecord(kShares, stored.name()).value();
    for (NameList* list : {share.mutable_read_list(), share.mutable_write_list()}) {
      const auto entry = std::find(list->begin(), list->end(), old_name);
      if (entry == list->end()) continue;
      *entry = new_name;
      records.PutRecord(kShares, share.name(), share);
    }
    return true;
  });
}

}  // namespace godwit::identity
