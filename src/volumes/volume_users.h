#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "volumes/member_poll.h"
#include "volumes/share_directory.h"

namespace godwit::records {
class OrphanGuards;
}  // namespace godwit::records

namespace godwit::files {

class HandleTable;
struct ShareRoot;

// Finds the file system IDs under which the nodes' clients use a volume. Trees and handles keep
// theirs when their share is removed or restored.
class VolumeUsers {
 public:
  VolumeUsers(Storage& storage, DescriptorCloser& closer, MemberPoll& poll,
              const HandleTable& handles, const records::OrphanGuards& orphan_guards)
      : storage_(storage),
        closer_(closer),
        poll_(poll),
        handles_(handles),
        orphan_guards_(orphan_guards) {}

  void AddRoot(const std::shared_ptr<const ShareRoot>& root, std::uint32_t file_system_id);

  // Fails with the cause if a node that is not dead gives no answer.
  Task<Result<VolumeUse, std::string>> FindVolumeUse(VolumeUseQuery query);

  // Returns true if this node has answered the query with `guard_id`, no node has joined or failed
  // since, and it has added no root with one of the guarded IDs.
  bool IsGuardIntact(std::uint64_t guard_id) const;

  void HandleRequest(NodeId sender, const proto::FilesMessage& request);

 private:
  struct Guard {
    std::uint64_t id = 0;
    std::set<std::uint32_t> file_system_ids;
    std::vector<Member> members;
  };

  Task<> AnswerQuery(Member sender, proto::FilesMessage request);
  // Returns true if `device` has a copy of the volume of `root`, which is on another device.
  Task<bool> IsCopyOfRoot(std::shared_ptr<const ShareRoot> root, std::uint64_t device);

  Storage& storage_;
  DescriptorCloser& closer_;
  MemberPoll& poll_;
  const HandleTable& handles_;
  const records::OrphanGuards& orphan_guards_;
  std::vector<std::pair<std::weak_ptr<const ShareRoot>, std::uint32_t>> roots_;
  std::deque<Guard> guards_;  // The latest intact ones.
  TaskScope tasks_;
};

}  // namespace godwit::files
