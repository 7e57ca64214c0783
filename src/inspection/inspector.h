#pragma once

#include "inspection/context.h"
#include "inspection/doctor.h"

namespace godwit::inspection {

using NodeActionRunner =
    std::function<Task<proto::NodeActionResponse::Outcome>(proto::NodeActionRequest::Action)>;

// Serves an administrator's queries and forced closes for the whole cluster: asks every member,
// answers as a member, and merges the answers.
class Inspector {
 public:
  // Both functions can be null.
  Inspector(const Modules& modules, PeerSender<Message> send, std::string cluster_directory,
            HostDiagnoser diagnose_host, NodeActionRunner run_action)
      : context_(modules, std::move(send)),
        doctor_(context_, std::move(cluster_directory), std::move(diagnose_host)),
        run_action_(std::move(run_action)) {}

  const cluster_log::View& GetView() const { return context_.poll.GetView(); }
  void HandleView(const cluster_log::View& view) { context_.poll.HandleView(view); }
  void HandleMessage(NodeId sender, const Message& message);

  void AddAbsentNodes(proto::ClusterStatusResponse& status);

  // These require that the caller has authorized the user.
  Task<sessions::AdminResult> InspectCluster(const proto::InspectRequest& request);
  Task<sessions::AdminResult> ForceClose(const sessions::User& administrator,
                                         const proto::ForceCloseRequest& request);
  Task<sessions::AdminResult> RefreshShare(std::string name);
  Task<sessions::AdminResult> RunNodeAction(const proto::NodeActionRequest& request);

 private:
  Task<persistent::RequestResult<Message::Query>> PrepareQuery(proto::InspectRequest request);
  Task<Result<Message::Query>> LocateFile(const proto::InspectRequest::File& file);
  Task<Result<Report>> CollectReports(Message::Query query);
  // Members answer at different times, so all of them can lack a session that moves meanwhile.
  // Returns no outcome if that is possible, unless `is_conclusive` accepts a response or a member
  // is silent. Repeats the request first.
  Task<std::optional<Poll::Outcome>> AskAboutSessions(
      Message request, Duration timeout, bool (*is_conclusive)(const Message::Response&));
  Task<> ServeRequest(NodeId sender, Message message);

  Context context_;
  Doctor doctor_;
  NodeActionRunner run_action_;
  std::map<NodeId, std::uint64_t> departure_counts_;  // From the latest responses.
  TaskScope tasks_;
};

}  // namespace godwit::inspection
