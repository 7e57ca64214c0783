#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "files/handles/handle_table.h"
#include "namespace/intents/recovery_gate.h"
#include "records/lock_service.h"
#include "volumes/member_poll.h"

namespace godwit::files {

class ShareRoots;

// Keeps every node from using the paths below a directory while it is renamed. The paths of open
// files therefore change only through their own link state. All paths here are absolute.
//
// An evicted node whose lease has ended is not asked. It answers no client and starts no storage
// call, and those in progress name their entries relative to a directory's descriptor. The members
// instead wait while they keep a path below the directory for it.
class RenameBarriers {
 public:
  using EvictedLinkFinder =
      Function<bool(std::string_view directory, std::span<const Member> evicted)>;

  // Spans an operation that resolves a path, and then opens it, unlinks it or gives it to an open
  // file. Its holder must not wait for a barrier, except through YieldToBarrier.
  class Operation : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    explicit Operation(RenameBarriers& barriers);
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    ~Operation() { End(); }

    // Returns true if a barrier has covered `path` at any time since this operation began. `path`
    // may then be outdated, and must be resolved again in a new Operation.
    bool IsBlocked(std::string_view path) const;

    // Makes the barriers that cover `path` wait for this operation. It has one such path.
    void ReservePath(std::string path) { reserved_path_ = std::move(path); }

    // Makes DrainOpens wait for this operation. It precedes the open of the record.
    void BeginOpen(records::RecordKey file) { open_ = {file, ++barriers_.open_count_}; }

    // Ends this operation, and waits until no barrier covers `path`.
    // Returns false at an interruption.
    Task<bool> YieldToBarrier(std::string path);

   private:
    friend class RenameBarriers;

    void End();

    RenameBarriers& barriers_;
    std::optional<std::pair<records::RecordKey, std::uint64_t>> open_;  // With a sequence number.
    std::vector<std::string> blocked_paths_;
    std::string reserved_path_;
  };

  RenameBarriers(Environment environment, MemberPoll& poll, const ShareRoots& roots,
                 HandleTable& handles, const records::LockService& locks, RecoveryGate& gate);

  void SetEvictedLinkFinder(EvictedLinkFinder finder) { has_evicted_link_ = std::move(finder); }

  // Requires: the MemberPoll has handled the view.
  void HandleView();
  void HandleRequest(NodeId sender, const proto::FilesMessage& request);

  // With `checks_use`, fails with kAccessDenied if any node uses a path below `directory`.
  // Requires: the caller holds no Operation and no name lock.
  Task<Result<records::ScopedLock>> RaiseBarrier(std::string directory, bool checks_use = true);

  // Has the effect of a handle at `path` with that `use`: it refuses or delays the barriers above.
  records::ScopedLock PinPath(std::string path, PathUse use);

  // Waits for the opens of `file` that are in progress on `node`, or else on any. Requires the
  // same.
  Task<> DrainOpens(records::RecordKey file, std::optional<NodeId> node);

 private:
  using BarrierKey = std::pair<Member, std::uint64_t>;

  Task<MemberPoll::Responses> AskLeaseHolders(const proto::FilesMessage& request);
  Task<MemberPoll::Responses> AskOnBehalfOfEvicted(proto::FilesMessage request);
  Task<bool> IsInUse(std::string directory);
  bool HasEvictedUse(std::string_view directory);
  Task<> JoinCluster();
  MemberPoll::Response MakeJoinResponse() const;
  Task<> CheckUse(Member sender, std::uint64_t request_id, std::string directory, bool must_wait);
  bool HasOperationBelow(std::string_view directory) const;
  Task<> RespondWhenDrained(Member sender, std::uint64_t request_id, records::RecordKey file);
  // A directory has several paths if its file system has several mounts.
  Task<Result<records::ScopedLock>> RaiseBarrierAtPath(std::string directory, bool checks_use);
  Task<Result<records::ScopedLock>> RaiseBarrierAtPattern(std::string pattern,
                                                          std::string directory);
  MemberPoll::Response FindUsedAliases(std::string_view pattern) const;
  std::pair<records::ScopedLock, proto::FilesMessage> AddOwnBarrier(std::string directory);
  void LowerBarrier(std::uint64_t barrier_id);

  Environment environment_;
  MemberPoll& poll_;
  const ShareRoots& roots_;
  HandleTable& handles_;
  const records::LockService& locks_;
  RecoveryGate& gate_;
  EvictedLinkFinder has_evicted_link_;
  std::uint64_t open_count_ = 0;
  boost::intrusive::list<Operation, boost::intrusive::constant_time_size<false>> operations_;
  WaitQueue operation_completion_;
  std::multimap<std::string, PathUse> pinned_paths_;
  std::map<BarrierKey, std::string> barriers_;  // Those in force on this node.
  WaitQueue barrier_removal_;
  std::vector<Member> previous_members_;
  std::uint64_t last_barrier_id_ = 0;
  std::map<std::uint64_t, proto::FilesMessage> own_requests_;  // By barrier ID.
  TaskScope tasks_;
};

}  // namespace godwit::files
