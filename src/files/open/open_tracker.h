#pragma once

#include <optional>

#include <boost/intrusive/list.hpp>

#include "records/record_key.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// Lets any node wait for the opens of a file that are in progress. Such an open is in the file's
// record, but fails if its lookup proves outdated, so a conflict with it is not final.
class OpenTracker {
 public:
  // Spans one open, from before its request to the record.
  class Open : public boost::intrusive::list_base_hook<
                   boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Open(OpenTracker& tracker, records::RecordKey file)
        : tracker_(tracker), file_(file), sequence_number_(++tracker.open_count_) {
      tracker.opens_.push_back(*this);
    }
    Open(const Open&) = delete;
    Open& operator=(const Open&) = delete;
    ~Open() { tracker_.completion_.NotifyAll(); }

   private:
    friend class OpenTracker;

    OpenTracker& tracker_;
    records::RecordKey file_;
    std::uint64_t sequence_number_;
  };

  OpenTracker(Environment environment, MemberPoll& poll)
      : environment_(environment), poll_(poll), completion_(environment.scheduler) {}

  // Waits for those on `node`, or else on any. Requires: the caller holds no entry lock.
  Task<> DrainOpens(records::RecordKey file, std::optional<NodeId> node);
  void HandleRequest(NodeId sender, const proto::FilesMessage& request);

 private:
  Task<> RespondWhenDrained(Member sender, std::uint64_t request_id, records::RecordKey file);

  Environment environment_;
  MemberPoll& poll_;
  std::uint64_t open_count_ = 0;
  boost::intrusive::list<Open, boost::intrusive::constant_time_size<false>> opens_;
  WaitQueue completion_;
  TaskScope tasks_;
};

}  // namespace godwit::files
