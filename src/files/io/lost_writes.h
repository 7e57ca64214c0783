#pragma once

#include <map>
#include <set>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "files/handles/handle.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// Returns true for an error of this host's mount, which says nothing about other hosts' writes, or
// about writes that have been synced.
bool IsMountError(std::errc error);

// Remembers which files have lost written data, on every node, while a handle that must report the
// loss is open. The storage reports it once, and not always to the writer: a sync through any
// descriptor of the file can receive the error, after which the writer's own sync succeeds.
class LostWrites {
 public:
  // Calls AddHandle for this node's handles that have unsynced writes to the file.
  using FailWriters = Function<void(records::RecordKey, Status)>;

  LostWrites(Environment environment, MemberPoll& poll, records::LockService& locks,
             FailWriters fail_writers)
      : environment_(environment),
        poll_(poll),
        locks_(locks),
        fail_writers_(std::move(fail_writers)),
        call_completion_(environment.scheduler) {}

  // A call through `handle` has reported `error` for earlier writes. Fails the handle and the
  // file's other writers, and waits until every node that can answer clients knows.
  Task<> ReportLoss(Handle& handle, std::errc error);
  // The same for a call through a descriptor whose own handle, if any, has lost nothing.
  Task<> ReportLoss(records::RecordKey file, std::errc error);

  // On network storage the result encloses each write, sync and close of `file`, and its
  // ReportLoss.
  records::ScopedLock TrackCall(records::RecordKey file);
  // Follows a successful sync, since an overlapping call can have received the report instead.
  Task<> WaitForTrackedCalls(records::RecordKey file);

  // Sets the handle's `sync_status`, unless it has failed before.
  void AddHandle(Handle& handle, Status status);
  // Precedes the destruction of every handle.
  void RemoveHandle(const Handle& handle);

  // Returns kSuccess unless a handle of `file`, on any node, has lost writes.
  Status GetStatus(records::RecordKey file) const;

  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

 private:
  struct LocalFile {
    Status status{};
    std::set<const Handle*> handles;
  };

  void PublishStatus(records::RecordKey file, Status status);

  Environment environment_;
  MemberPoll& poll_;
  records::LockService& locks_;
  FailWriters fail_writers_;
  std::map<records::RecordKey, LocalFile> local_files_;
  std::map<std::pair<records::RecordKey, Member>, Status> remote_files_;
  std::set<std::pair<records::RecordKey, std::uint64_t>> tracked_calls_;  // With sequence numbers.
  std::uint64_t tracked_call_count_ = 0;
  WaitQueue call_completion_;
};

}  // namespace godwit::files
