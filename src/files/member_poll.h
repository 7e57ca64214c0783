#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "effects/wait_queue.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

// Sends a request to every member, including this node, and collects the responses.
class MemberPoll {
 public:
  using Response = proto::FilesMessage::Response;
  using Responses = std::map<NodeId, Response>;

  MemberPoll(Scheduler& scheduler, PeerSender<proto::FilesMessage> send)
      : scheduler_(scheduler), send_(std::move(send)) {}

  void HandleView(const cluster_log::View& view);
  void HandleResponse(NodeId sender, const proto::FilesMessage& message);

  const cluster_log::View& GetView() const { return view_; }
  // Returns the members, and the evicted incarnations that are not yet declared dead.
  const std::vector<Member>& GetLiveMembers() const { return live_members_; }
  bool IsLive(Member member) const;

  // Completes when each node that is live now has responded or is declared dead. Returns nullopt
  // if `timeout` expires first.
  Task<std::optional<Responses>> AskMembers(Function<proto::FilesMessage(NodeId)> make_request,
                                            std::optional<Duration> timeout);
  Task<Responses> AskMembers(proto::FilesMessage request);

  void SendMessage(NodeId recipient, proto::FilesMessage message) {
    send_(recipient, std::move(message));
  }
  void SendResponse(NodeId recipient, std::uint64_t request_id, Response response);

 private:
  struct Poll {
    explicit Poll(Scheduler& scheduler) : completion(scheduler) {}

    std::vector<Member> pending_members;
    Responses responses;
    WaitQueue completion;
  };

  Scheduler& scheduler_;
  PeerSender<proto::FilesMessage> send_;
  cluster_log::View view_;
  std::vector<Member> live_members_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, Poll> polls_;
};

}  // namespace godwit::files
