#pragma once

#include "addresses/address_service.h"
#include "inspection/doctor.h"
#include "inspection/session_report.h"
#include "records/recovery/recovery.h"
#include "sessions/owner_poll.h"

namespace godwit::inspection {

// The parts of one node that an administrator can inspect.
struct Modules {
  Environment environment;
  Storage& storage;
  records::RecordManager& records;
  const recovery::Recovery& recovery;
  const addresses::AddressService& addresses;
  identity::IdentityService& identities;
  files::FileService& files;
  sessions::SessionManager& sessions;
};

using NodeActionRunner =
    std::function<Task<proto::NodeActionResponse::Outcome>(proto::NodeActionRequest::Action)>;

// Serves an administrator's queries and forced closes for the whole cluster: asks every member,
// answers as a member, and merges the answers.
class Inspector {
 public:
  // Both functions can be null.
  Inspector(const Modules& modules, PeerSender<Message> send, std::string cluster_directory,
            HostDiagnoser diagnose_host, NodeActionRunner run_action)
      : environment_(modules.environment),
        records_(modules.records),
        recovery_(modules.recovery),
        addresses_(modules.addresses),
        identities_(modules.identities),
        files_(modules.files),
        sessions_(modules.sessions),
        poll_(environment_.scheduler, std::move(send)),
        session_reporter_(environment_, records_, identities_, files_, sessions_),
        doctor_(environment_, modules.storage, poll_, identities_, files_,
                std::move(cluster_directory), std::move(diagnose_host)),
        run_action_(std::move(run_action)) {}

  const cluster_log::View& GetView() const { return poll_.GetView(); }
  void HandleView(const cluster_log::View& view) { poll_.HandleView(view); }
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
  Task<> ServeRequest(NodeId sender, Message message);
  Task<Report> BuildNodeReport(const Message::Query& query);

  Environment environment_;
  records::RecordManager& records_;
  const recovery::Recovery& recovery_;
  const addresses::AddressService& addresses_;
  identity::IdentityService& identities_;
  files::FileService& files_;
  sessions::SessionManager& sessions_;
  Poll poll_;
  sessions::OwnerPoll<Message> owner_poll_{poll_};
  SessionReporter session_reporter_;
  Doctor doctor_;
  NodeActionRunner run_action_;
  TaskScope tasks_;
};

}  // namespace godwit::inspection
