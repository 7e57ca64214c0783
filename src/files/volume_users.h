#pragma once

#include <memory>
#include <string>
#include <vector>

#include "files/member_poll.h"
#include "files/share_directory.h"

namespace godwit::files {

struct ShareRoot;

// Finds the file system IDs under which the nodes' clients use a volume. Trees and handles keep
// theirs when their share is removed or restored.
class VolumeUsers {
 public:
  VolumeUsers(Storage& storage, DescriptorCloser& closer, MemberPoll& poll)
      : storage_(storage), closer_(closer), poll_(poll) {}

  void AddRoot(const std::shared_ptr<const ShareRoot>& root, std::uint32_t file_system_id);

  // Fails with the cause if a node that is not dead gives no answer.
  Task<Result<VolumeUse, std::string>> FindVolumeUse(VolumeUseQuery query);

  void HandleRequest(NodeId sender, const proto::FilesMessage& request);

 private:
  Task<> AnswerQuery(Member sender, proto::FilesMessage request);

  Storage& storage_;
  DescriptorCloser& closer_;
  MemberPoll& poll_;
  std::vector<std::pair<std::weak_ptr<const ShareRoot>, std::uint32_t>> roots_;
  TaskScope tasks_;
};

}  // namespace godwit::files
