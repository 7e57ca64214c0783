#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "files/handles/handle.h"
#include "godwit/proto/files.pb.h"
#include "namespace/recycling/bin_directories.h"
#include "namespace/recycling/bin_retention.h"
#include "namespace/recycling/calendar.h"
#include "namespace/transactions/attempt_sequence.h"

namespace godwit::files {

class FileService;

// Returns the bin that keeps the handle's file if the user of `caller` deletes it, if any.
std::optional<proto::RecycleTarget> DescribeRecycleTarget(const Handle& handle, const Tree& caller);

// Deletes a bin's entry even if it is read-only. `tree` is a privileged one.
Task<Status> DeleteBinEntry(FileService& files, const Tree& tree, std::string client_path);

// Chooses where a deleted name goes. A deletion's removal target only says whose bin that is. The
// node that removes the name renames it instead, so an entry exists exactly if its deletion has
// completed. See journal/recycle-bin.md.
class RecycleBin {
 public:
  struct Services {
    Environment environment;
    FileService& files;
    const NameTransaction::Services& transactions;
    const RetryConditions& retries;
    PathPinner& pinner;
    const MemberPoll& poll;
    Calendar& calendar;
    const std::string& cluster_directory;
  };

  // The entry that a file gets, or the copy of a directory. Nobody renames its parent meanwhile.
  struct Destination {
    TreePointer tree;
    Location location;
    records::ScopedLock pin;
  };

  // Fails with kNotSameDevice if the storage refuses that destination.
  using DestinationUser = Function<Task<Status>(Destination&)>;

  using ShareLister = std::function<Task<std::vector<ShareRetention>>()>;

  explicit RecycleBin(Services services) : services_(services) {}

  void SetShareLister(ShareLister list_shares) { list_shares_ = std::move(list_shares); }

  // Precedes the acknowledgement of a deletion of the handle's link at `source`, which must not
  // proceed if this fails. It creates the destination's directories.
  Task<Status> PrepareDeletion(Handle& handle, const Tree& caller, const Location& source);

  // Precedes the deletion of a directory that is not empty. Succeeds if its only entry was an
  // inner bin, which InnerBinMover has removed. That shortens no file's period.
  Task<Status> MoveInnerBin(const Handle& handle, const Location& directory);
  // Excludes MoveInnerBin, whose deletions another handle of that bin would delay.
  Task<records::ScopedLock> LockBin(std::string_view bin_path);

  // Returns true if `path` is a bin or a part of one, so that its deletion is final.
  Task<Result<bool>> IsInBin(const Tree& tree, const std::string& path);

  // Returns the status of `use` for the destination of `source`, which it creates again if it has
  // been purged. A directory's copy has its final state by then. `tree` is that of the deletion.
  // Requires: the caller holds no entry lock.
  Task<Status> UseDestination(const Tree& tree, const proto::RecycleTarget& target,
                              const Location& source, DestinationUser use);

  // The same for the copy of a directory that still exists. A new copy is private to its user.
  Task<Status> UseCopy(const Tree& tree, const proto::RecycleTarget& target,
                       const Location& directory, DestinationUser use);

  // `path` is relative to `bin`, and can be escaped. A handle of that directory would keep its user
  // from restoring it. Fails with kAccessDenied if it is not the server's.
  Task<Status> RepairDirectory(const Handle& bin, std::string_view path);
  // Returns true if the storage can refuse renames out of `directory`, which then has its own bin.
  Task<Result<bool>> CanHaveInnerBin(const Handle& directory);

 private:
  struct Request;
  using BinNames = std::array<std::string, 3>;  // Of the bin, and its user's and date's directory.

  bool NeedsLink(const Handle& handle) const;
  Task<Result<std::string>> FindQuotaRoot(const Tree& tree, const std::string& top_path,
                                          const std::string& path);
  Task<> IndexBin(std::string bin_path);
  Task<Result<std::string>> PrepareDateDirectory(const Request& request,
                                                 const std::string& directory_path,
                                                 const BinNames& names, bool is_inner);
  Task<Result<std::string>> CopyAncestors(const Request& request, std::string parent_path,
                                          const std::string& directory_path);
  Task<bool> HasPreparedCopy(const Request& request, std::string original_path,
                             std::string copy_path);
  Task<bool> AreDirectoriesPrepared(const Request& request, const std::string& directory_path,
                                    const BinNames& names);
  Task<Result<Location>> PrepareEntry(const Request& request, const std::string& parent_path);
  Task<Status> UseBin(const Request& request, const std::string& directory_path, bool is_inner);
  Task<Status> SelectBin(const Request& request);
  Task<Status> RunRequest(Request request);

  Services services_;
  ShareLister list_shares_ = []() -> Task<std::vector<ShareRetention>> { co_return {}; };
  BinDirectories directories_{services_.transactions, services_.pinner};
};

}  // namespace godwit::files
