#pragma once

#include <deque>
#include <map>
#include <vector>

#include "effects/environment.h"
#include "files/member_poll.h"
#include "records/record_key.h"

namespace godwit::files {

// Knows, on every node, which files can have unsynced writes although no handle is open for
// writing. A close syncs its writes, so these come from a handle that was abandoned or lost with
// its node. A rename of any other file without a writer needs no sync of its data.
class UnsyncedFiles {
 public:
  // By then the storage has saved such writes itself. Linux starts to after 30 s.
  static constexpr Duration kWritebackTime = 120s;

  UnsyncedFiles(Environment environment, MemberPoll& poll)
      : environment_(environment), poll_(poll) {}

  // Precedes the release of a handle that has not synced its writes. Waits briefly until the other
  // nodes know.
  Task<> AddFile(records::RecordKey file);
  bool HasFile(records::RecordKey file);

  // Requires: the MemberPoll has handled the view.
  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

 private:
  void RemoveExpiredFiles();

  Environment environment_;
  MemberPoll& poll_;
  std::map<records::RecordKey, std::size_t> counts_;  // Of the elements of `expiries_`.
  std::deque<std::pair<Time, records::RecordKey>> expiries_;
  Time all_files_expiry_ = Time::min();
  std::vector<Member> live_members_;
};

}  // namespace godwit::files
