#include "files/open/open_tracker.h"

#include <algorithm>

namespace godwit::files {

Task<> OpenTracker::DrainOpens(records::RecordKey file, std::optional<NodeId> node) {
  proto::FilesMessage request;
  request.mutable_drain()->set_file_system_id(file.file_system_id);
  request.mutable_drain()->set_inode(file.inode);
  if (node) {
    co_await poll_.AskMember(*node, std::move(request));
  } else {
    co_await poll_.AskMembers(std::move(request));
  }
  environment_.counters.Increment("files.drains");
}

void OpenTracker::HandleRequest(NodeId sender, const proto::FilesMessage& request) {
  const auto member = std::ranges::find(poll_.GetLiveMembers(), sender, &Member::id);
  if (member == poll_.GetLiveMembers().end()) return;
  tasks_.Spawn(RespondWhenDrained(
      *member, request.request_id(),
      records::MakeFileKey(request.drain().file_system_id(), request.drain().inode())));
}

Task<> OpenTracker::RespondWhenDrained(Member sender, std::uint64_t request_id,
                                       records::RecordKey file) {
  const auto is_earlier = [file, count = open_count_](const Open& open) {
    return open.file_ == file && open.sequence_number_ <= count;
  };
  while (std::ranges::any_of(opens_, is_earlier)) co_await completion_.Wait();
  if (poll_.IsLive(sender)) poll_.SendResponse(sender.id, request_id, {});
}

}  // namespace godwit::files
