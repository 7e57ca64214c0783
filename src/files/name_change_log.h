#pragma once

#include <deque>
#include <string>
#include <vector>

#include "effects/operation_tracker.h"
#include "files/location.h"
#include "files/member_poll.h"

namespace godwit::files {

// This node's most recent changes of directories. The DirectoryCache of any node can read them
// instead of scanning a large directory again, so every change goes through ApplyChange.
class NameChangeLog {
 public:
  struct Change {
    const Directory* directory = nullptr;
    std::string added_name;  // Empty for a removal.
  };

  NameChangeLog(Scheduler& scheduler, Storage& storage, MemberPoll& poll)
      : storage_(storage), poll_(poll), operations_(scheduler) {}

  // Runs `job`, which makes `changes`. They are logged even if it fails, because a call that
  // failed on network storage may have taken effect.
  Task<SystemResult<>> ApplyChange(std::vector<Change> changes,
                                   Function<SystemResult<>(FileSystem&)> job);

  void HandleRequest(NodeId sender, const proto::FilesMessage& request);

 private:
  struct Entry {
    records::RecordKey directory;
    proto::FilesMessage::NameChange change;
  };

  Task<> SendChanges(NodeId recipient, proto::FilesMessage request);

  Storage& storage_;
  MemberPoll& poll_;
  OperationTracker operations_;
  std::uint64_t first_index_ = 0;
  std::deque<Entry> entries_;
  TaskScope tasks_;
};

}  // namespace godwit::files
