#pragma once

#include <optional>
#include <string>

#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/membership.pb.h"
#include "membership/failure_detector.h"
#include "membership/incarnation_storage.h"
#include "membership/local_node.h"
#include "membership/options.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

// A non-member's side of admission. It becomes ready once it has proven to the master that it
// shares its storage, and while every member answers it.
class Joiner {
 public:
  // `refuse` receives the reason why this node must not serve.
  Joiner(Environment environment, const LocalNode& node, const Options& options,
         const IncarnationStorage& incarnations, DatagramTransport& transport,
         const FailureDetector& detector, Function<void(const std::string&)> refuse)
      : environment_(environment),
        node_(node),
        options_(options),
        incarnations_(incarnations),
        transport_(transport),
        detector_(detector),
        refuse_(std::move(refuse)) {}

  // Sends the requests that are due. Requires: this node is not a member.
  void RequestAdmission(bool is_ready);

  void HandleChallenge(Member sender, const proto::JoinChallenge& challenge);

 private:
  struct Proof {
    Member master;
    Descriptor file;
    std::optional<std::string> incoherence;
    std::uint64_t lease_counter = 0;  // The master's latest.
    int advance_count = 0;            // Of `lease_counter`, since the proof has failed.
  };

  std::optional<NodeId> FindUnreachableMember() const;
  std::uint64_t GetLeaseCounter(Member master) const;
  Task<> PrepareProof(Member master);
  Task<> VerifyProof();
  void DiscardProof();

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  const IncarnationStorage& incarnations_;
  DatagramTransport& transport_;
  const FailureDetector& detector_;
  Function<void(const std::string&)> refuse_;
  std::optional<Proof> proof_;
  bool has_job_in_flight_ = false;
  bool is_verified_ = false;
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
