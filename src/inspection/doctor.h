#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster_log/directory.h"
#include "files/file_service.h"
#include "identity/identity_service.h"
#include "inspection/poll.h"
#include "inspection/report.h"

namespace godwit::inspection {

// Checks what lies outside the state machines: the host and the configuration file.
using HostDiagnoser = std::function<Task<proto::NodeDiagnosis>()>;

// The checks of `godwit doctor`; see docs/monitoring.md.
class Doctor {
 public:
  // `diagnose_host` can be null.
  Doctor(Environment environment, Storage& storage, Poll& poll,
         identity::IdentityService& identities, files::FileService& files,
         std::string cluster_directory, HostDiagnoser diagnose_host)
      : environment_(environment),
        storage_(storage),
        poll_(poll),
        identities_(identities),
        files_(files),
        cluster_directory_(std::move(cluster_directory)),
        diagnose_host_(std::move(diagnose_host)),
        completion_(environment.scheduler) {}

  Task<Report> FindProblems();

  // Must be called as soon as a member's answer to `read_clock` arrives.
  void HandleClockReading(NodeId node, WallTime reading);

  // A member's answers to `diagnose`, `probe_volumes` and `write_challenge`. The first two examine
  // one batch of roots, so that the number of shares cannot make a member miss the timeout.
  Task<proto::NodeDiagnosis> DiagnoseNode(std::string first_root_key);
  Task<proto::NodeDiagnosis> ProbeVolumes(std::string first_root_key);
  Task<cluster_log::LogResult<>> WriteChallenge(Member verifier);

 private:
  // One run of FindProblems.
  struct Examination {
    Report report;
    std::set<NodeId> silent_nodes;
    std::set<NodeId> unfinished_nodes;  // They have missed the timeout of a batch.
    std::set<NodeId> examined_nodes;
    std::map<NodeId, Duration> min_clock_offsets;
  };

  Task<Poll::Responses> AskMembers(Message request);
  Task<Poll::Responses> CollectBatches(std::string* (Message::*get_root_key)(), Duration timeout);
  Task<> CheckDiagnoses();
  Task<> CheckVolumes();
  Task<> CheckClocks();
  Task<> CheckCoherence();
  Task<> CloseAfterTimeout(Descriptor file);
  void AddProblem(Problem::Check check, NodeId node, std::string description, std::string remedy);

  template <typename Job, typename Value = std::invoke_result_t<Job, cluster_log::Directory&>>
  Task<Value> RunProofJob(Job job);

  Environment environment_;
  Storage& storage_;
  Poll& poll_;
  identity::IdentityService& identities_;
  files::FileService& files_;
  const std::string cluster_directory_;
  HostDiagnoser diagnose_host_;
  std::optional<Examination> examination_;  // One at a time, as they use the same file names.
  WaitQueue completion_;
  TaskScope tasks_;
};

}  // namespace godwit::inspection
