#pragma once

#include <map>
#include <set>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "files/handles/handle.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// A deletion on close becomes pending only after storage calls. If those block after its session
// has ended, its client can save the file through another session. So this node *announces* such a
// deletion to all members, whose opens for writing wait until it is pending or this node is dead.
class DelayedDeletions {
 public:
  // Exists until a closing handle's deletion is pending, or its close has completed.
  class Deletion : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Deletion(DelayedDeletions& owner, const Handle& handle);
    Deletion(const Deletion&) = delete;
    Deletion& operator=(const Deletion&) = delete;
    ~Deletion();

   private:
    friend DelayedDeletions;

    DelayedDeletions& owner_;
    const records::RecordKey file_;
    const SessionId session_;
    bool is_announced_ = false;
  };

  DelayedDeletions(Environment environment, MemberPoll& poll)
      : self_(environment.self.id), poll_(poll), completion_(environment.scheduler) {}

  void AnnounceDeletions(SessionId session);
  bool HasDeletion(records::RecordKey file) const;  // One that is announced.
  Task<> WaitForDeletions(records::RecordKey file);

  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage::DelayedDeletion& message);

 private:
  void PublishState(records::RecordKey file);

  NodeId self_;
  MemberPoll& poll_;
  boost::intrusive::list<Deletion, boost::intrusive::constant_time_size<false>> deletions_;
  std::map<records::RecordKey, std::size_t> announced_counts_;
  std::set<std::pair<records::RecordKey, Member>> remote_announcements_;
  WaitQueue completion_;
};

}  // namespace godwit::files
