#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "effects/wait_queue.h"
#include "file_store/location.h"
#include "files/handles/handle.h"

namespace godwit::files {

// This node's handles that were opened in one directory.
struct HandleGroup {
  using Key = std::pair<std::string_view, std::uint64_t>;

  Key GetKey() const { return {path, inode}; }

  std::string path;  // Absolute, with a trailing '/'.
  std::uint64_t inode = 0;
  Ancestors ancestors;
  boost::intrusive::list<Handle, boost::intrusive::constant_time_size<false>> handles;
};

// How this node's handles use the paths below a directory.
enum class PathUse : std::uint8_t {
  kNone,
  kClosing,  // Only a request or a close in progress, which may still access such a path.
  kOpen,
};

// Owns this node's handles, and tracks their paths and their calls in progress.
class HandleTable {
 public:
  // Keeps a handle from being closed and, for I/O, its ranges from being unlocked.
  class Call {
   public:
    // kNaming is a rename, link or deletion, which can wait for the lease breaks of other clients.
    enum class Kind : std::uint8_t { kIo, kNaming, kOther };

    Call(HandleTable& table, Handle& handle, Kind kind = Kind::kOther);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

   private:
    HandleTable& table_;
    Handle& handle_;
    Kind kind_;
  };

  HandleTable(Scheduler& scheduler, records::LockService& locks)
      : locks_(locks), progress_(scheduler) {}
  ~HandleTable();

  // Requires: the entry at `location` exists.
  Handle& AddHandle(const Tree& tree, const Location& location, records::HandleClaim& claim);
  // `path` is as Handle::opened_path describes. The caller sets the file's identity and type.
  Handle& AddHandle(const Tree& tree, std::string_view path, std::uint64_t parent_inode,
                    const Ancestors& ancestors, records::HandleClaim& claim);
  std::unique_ptr<Handle> ExtractHandle(Handle& handle);
  void VisitHandles(absl::FunctionRef<void(const Handle&)> visitor) const;

  // Returns the handle's absolute path as stored, or its old one during a rename.
  std::string GetStoredPath(const Handle& handle) const;

  std::size_t GetSize() const { return handle_count_; }

  // Visits only the handles below `directory`, and those whose file was renamed while it was open.
  // Ignores handles whose open is in progress, and may still fail.
  PathUse FindUseBelow(std::string_view directory, std::uint64_t inode) const;
  // Lets clients close the handles below `directory`, if they may only be caching all of them.
  Task<> BreakLeasesBelow(std::string_view directory, std::uint64_t inode);

  // Resumes when a call ends that a close or an unlock waits for, or after NotifyProgress. All
  // handles share the queue, since few calls overlap with one of those.
  WaitQueue::Awaiter WaitForProgress() { return progress_.Wait(); }
  // Returns false if the unlock may have been withdrawn, and the caller must be withdrawn too.
  Task<bool> WaitForUnlock(const Handle& handle);
  std::size_t CountNamingCalls(const Handle& handle) const {
    return naming_handles_.count(&handle);
  }
  void NotifyProgress() { progress_.NotifyAll(); }

 private:
  // `visitor` returns false to stop. See FindUseBelow.
  void VisitUsesBelow(std::string_view directory, std::uint64_t inode,
                      absl::FunctionRef<bool(const records::HandleClaim&, PathUse)> visitor) const;

  records::LockService& locks_;
  std::map<HandleGroup::Key, std::unique_ptr<HandleGroup>> groups_;
  std::size_t handle_count_ = 0;
  std::multiset<const Handle*> naming_handles_;  // Once for each call of Kind::kNaming.
  WaitQueue progress_;
};

// Returns the absolute paths that the handle's link may have, given its state `link`, which can be
// null. During a rename they are in the order in which the link has them.
std::vector<std::string> GetCandidatePaths(const Handle& handle, const locking::LinkState* link);
// The same with their directories. The hashes are not set for a link that was never renamed.
std::vector<locking::LinkName> GetCandidateNames(const Handle& handle,
                                                 const locking::LinkState* link);

}  // namespace godwit::files
