#pragma once

#include <string>
#include <vector>

#include "effects/semaphore.h"
#include "effects/wait_queue.h"
#include "files/handle.h"
#include "files/location.h"

namespace godwit::files {

// Owns this node's handles, and tracks their paths and their calls in progress.
class HandleTable {
 public:
  // Keeps a handle from being closed and, for I/O, its ranges from being unlocked.
  class Call {
   public:
    enum class Kind : std::uint8_t { kIo, kOther };

    Call(HandleTable& table, Handle& handle, Kind kind = Kind::kOther);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

   private:
    HandleTable& table_;
    Handle& handle_;
    Kind kind_;
  };

  HandleTable(Scheduler& scheduler, const records::LockService& locks)
      : scheduler_(scheduler), locks_(locks), progress_(scheduler), searches_(scheduler, 1) {}
  ~HandleTable() { handles_.clear_and_dispose(std::default_delete<Handle>()); }

  // Requires: the entry at `location` exists.
  Handle& AddHandle(const Tree& tree, const Location& location, records::HandleClaim& claim);
  // `path` is as Handle::opened_path describes. The caller sets the file's identity and type.
  Handle& AddHandle(const Tree& tree, std::string_view path, records::HandleClaim& claim);
  std::unique_ptr<Handle> ExtractHandle(Handle& handle);
  std::size_t GetSize() const { return handles_.size(); }

  // Visits every handle, because a rename on another node changes a path without notifying this
  // table. It yields to the event loop, and can miss a handle that is added or moved meanwhile.
  // Ignores those whose open is in progress, and may still fail.
  Task<bool> HasHandleBelow(std::string_view directory) {
    return searches_.RunWithPermit(SearchHandles(directory));
  }

  // Resumes when a call ends that a close or an unlock waits for, or after NotifyProgress. All
  // handles share the queue, since few calls overlap with one of those.
  WaitQueue::Awaiter WaitForProgress() { return progress_.Wait(); }
  void NotifyProgress() { progress_.NotifyAll(); }

 private:
  static constexpr std::size_t kSearchSliceSize = 2048;

  Task<bool> SearchHandles(std::string_view directory);

  Scheduler& scheduler_;
  const records::LockService& locks_;
  boost::intrusive::list<Handle> handles_;
  WaitQueue progress_;
  Semaphore searches_;
  boost::intrusive::list<Handle>::iterator next_searched_ = handles_.end();
};

// Returns the absolute paths that the handle's link may have, given its state `link`, which can be
// null. During a rename they are in the order in which the link has them.
std::vector<std::string> GetCandidatePaths(const Handle& handle, const locking::LinkState* link);

}  // namespace godwit::files
