#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "files/handles/handle.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// Orders the writes and truncations of a session that has ended or lost its connection before all
// later ones. Its client can save the file through another session, and a storage call cannot be
// cancelled. So this node *announces* such a change to all members, whose new changes of that file
// wait until it has completed or this node is declared dead. Likewise, opens for writing wait for
// such a session's delayed deletions on close.
class AbandonedChanges {
 public:
  // Exists while a handle's write, truncation or deletion on close is in progress.
  class Change : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    enum class Phase : std::uint8_t {
      kRequest,     // See BeginRequest. Its announcement ends at the session's write timeout.
      kStorageJob,  // Directly follows the check of HasTimedOut.
      kDeletion,    // Only AnnounceDeletions announces it.
    };

    Change(AbandonedChanges& owner, const Handle& handle, Phase phase);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change() { SetAnnounced(false); }

   private:
    friend AbandonedChanges;

    void SetAnnounced(bool is_announced);

    AbandonedChanges& owner_;
    const records::RecordKey file_;
    const SessionId session_;
    const Phase phase_;
    bool is_announced_ = false;
  };

  AbandonedChanges(Environment environment, MemberPoll& poll)
      : environment_(environment), poll_(poll), completion_(environment.scheduler) {}

  // Announces the changes of `session` that are in progress and can still take effect.
  void AnnounceChanges(SessionId session);
  void AnnounceDeletions(SessionId session);
  // Precedes this node's exit, which ends every session. Takes a short time if it announces any.
  // Later changes wait until the exit, because their announcements might not be delivered.
  Task<> AnnounceAllChanges();
  // For a session that can no longer answer its client. While the result exists, all its changes
  // are announced, and after kWriteTimeout none starts a storage job.
  records::ScopedLock AbandonSession(SessionId session);
  bool HasTimedOut(const Handle& handle) const;

  // A silent node announces nothing. So the changes of a session whose client may have had an
  // earlier one on `silent_members` or an evicted node also wait while that MayAbsentNodeWrite,
  // until it has answered a probe.
  void AddSuccessor(SessionId session, std::vector<Member> silent_members);
  // The same for a client whose earlier session was on `node`.
  void AddSuccessorOfNode(SessionId session, NodeId node);
  void RemoveSuccessor(SessionId session) { successors_.erase(session); }
  using AbsentWriterQuery = Function<std::optional<bool>(NodeId, records::RecordKey)>;
  // Precedes AddSuccessor.
  void SetAbsentWriterQuery(AbsentWriterQuery query) { may_absent_node_write_ = std::move(query); }

  // Waits for other sessions' announced changes of the handle's file, and then constructs `change`.
  // Fails with kWithdrawn, or with kCancelled if HasTimedOut.
  // Requires: the caller holds no reservation or name lock, which an announced change could need.
  Task<Status> BeginRequest(const Handle& handle, std::optional<Change>& change);

  bool HasDeletion(const Handle& handle) const;  // Of another session, and announced.
  // Waits while HasDeletion, or fails as BeginRequest does.
  Task<Status> WaitForDeletions(const Handle& handle);

  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

 private:
  // A client that disconnects without awaiting its writes still gets them applied. But its next
  // logon waits only 2 s for its session, so a later request would be announced too late.
  static constexpr Duration kWriteTimeout = 1s;

  struct Announcement {
    records::RecordKey file;
    bool is_deletion = false;

    friend auto operator<=>(const Announcement&, const Announcement&) = default;
  };

  struct AbandonedSession {
    explicit AbandonedSession(Scheduler& scheduler) : write_timer(scheduler) {}

    Timer write_timer;  // Pending until the timeout.
    int reference_count = 0;
  };

  bool HasTimedOut(SessionId session) const;
  bool HasConflict(Announcement announcement, SessionId session) const;
  void AddSilentMember(SessionId session, Member member);
  // The previous session of a client can still be attached here, and have one of these.
  void AnnounceStorageJobs();
  Task<> ProbeMember(SessionId session, Member member);
  bool HasAbsentWriter(records::RecordKey file, SessionId session);
  Task<Status> WaitForChanges(Announcement announcement, SessionId session);
  Task<> WaitWhileConflicting(Announcement announcement, SessionId session);
  void PublishState(Announcement announcement, bool is_in_progress);

  Environment environment_;
  MemberPoll& poll_;
  boost::intrusive::list<Change, boost::intrusive::constant_time_size<false>> changes_;
  std::map<SessionId, AbandonedSession> sessions_;
  std::map<Announcement, std::multiset<SessionId>> local_announcements_;
  std::set<std::pair<Announcement, Member>> remote_announcements_;
  std::map<SessionId, std::vector<Member>> successors_;  // With the nodes that are still silent.
  AbsentWriterQuery may_absent_node_write_;
  bool is_exiting_ = false;
  WaitQueue completion_;
  TaskScope tasks_;
};

}  // namespace godwit::files
