#pragma once

#include <optional>
#include <string>

#include "membership/context.h"
#include "membership/failure_detector.h"

namespace godwit::membership {

// A non-member's side of admission. It becomes ready once it has proven to the master that it
// shares its storage, and while every member answers it.
class Joiner {
 public:
  // `refuse` receives the reason why this node must not serve.
  Joiner(const Context& context, const FailureDetector& detector,
         Function<void(const std::string&)> refuse)
      : context_(context), detector_(detector), refuse_(std::move(refuse)) {}

  // Sends the requests that are due. Requires: this node is not a member.
  void RequestAdmission(bool is_ready);

  void HandleChallenge(Member sender, const proto::JoinChallenge& challenge);

 private:
  struct Proof {
    Member master;
    Descriptor file;
    std::optional<std::string> incoherence;
    std::uint64_t refusal_counter = 0;  // A value of the master's lease counter.
  };

  std::optional<NodeId> FindUnreachableMember() const;
  std::uint64_t GetLeaseCounter(Member master) const;
  Task<> PrepareProof(Member master);
  Task<> VerifyProof();
  void DiscardProof();

  const Context& context_;
  const FailureDetector& detector_;
  Function<void(const std::string&)> refuse_;
  std::optional<Proof> proof_;
  bool has_job_in_flight_ = false;
  bool is_verified_ = false;
  ThrottledWarning warning_;
  TaskScope tasks_;
};

}  // namespace godwit::membership
