#pragma once

#include "inspection/context.h"
#include "inspection/doctor.h"

namespace godwit::inspection {

// Serves an administrator's queries and forced closes for the whole cluster: asks every member,
// answers as a member, and merges the answers.
class Inspector {
 public:
  Inspector(const Modules& modules, PeerSender<Message> send, std::string cluster_directory,
            HostDiagnoser diagnose_host)
      : context_(modules, std::move(send)),
        doctor_(context_, std::move(cluster_directory), std::move(diagnose_host)) {}

  const cluster_log::View& GetView() const { return context_.poll.GetView(); }
  void HandleView(const cluster_log::View& view) { context_.poll.HandleView(view); }
  void HandleMessage(NodeId sender, const Message& message);

  // Both require that the caller has authorized the user.
  Task<sessions::AdminResult> InspectCluster(const proto::InspectRequest& request);
  Task<sessions::AdminResult> ForceClose(const sessions::User& administrator,
                                         const proto::ForceCloseRequest& request);

 private:
  Task<persistent::RequestResult<Message::Query>> PrepareQuery(proto::InspectRequest request);
  Task<Result<records::RecordKey>> FindFileKey(const proto::InspectRequest::File& file);
  Task<Report> CollectReports(Message::Query query);
  Task<> ServeRequest(NodeId sender, Message message);

  Context context_;
  Doctor doctor_;
  TaskScope tasks_;
};

}  // namespace godwit::inspection
