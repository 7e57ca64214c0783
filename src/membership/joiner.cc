#include "membership/joiner.h"

#include "membership/coherence_proof.h"
#include "membership/message_encoding.h"
#include "membership/shared_mount.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

constexpr Duration kReachabilityProbeInterval = 400ms;
constexpr Duration kReachabilityTimeout = 1s;

// A master that loses power or is fenced loses its unsynced challenge, also on coherent storage. A
// failed proof therefore counts only once that master's lease counter was seen to advance this
// often. The first advances, of any size, can be from renewals that began before the failure.
constexpr int kRefusalAdvanceCount = 5;

}  // namespace

void Joiner::RequestAdmission(bool is_ready) {
  if (const auto id =
          FindNodeWithSharedMount(node_.GetView().mounts, node_.self.id, node_.mounts)) {
    return refuse_(fmt::format(
        "this node shares a mount with node {}, so fencing one would fence both; expected a mount "
        "of its own",
        *id));
  }
  const cluster_log::ClusterVersion version = node_.GetView().cluster_version;
  if (version < options_.versions.min) {
    if (node_.running_clock.GetElapsed() <= 2 * kTakeoverTimeout) return;
    return warning_.Log(
        fmt::format("cannot join: the cluster has cluster_version={}, and this program "
                    "needs {}; finalize its previous upgrade, or stop all nodes",
                    ToInteger(version), ToInteger(options_.versions.min)));
  }
  // Admitting a node that some member cannot reach would evict one of the two.
  const std::optional<NodeId> unreachable_id = FindUnreachableMember();
  if (unreachable_id && node_.running_clock.GetElapsed() > 2 * kTakeoverTimeout) {
    warning_.Log(fmt::format("cannot join: no answer from node {}", *unreachable_id));
  }
  proto::MembershipMessage message;
  proto::JoinRequest& request = *message.mutable_join_request();
  request.set_is_ready(is_ready && is_verified_ && !unreachable_id);
  request.mutable_mounts()->Assign(node_.mounts.begin(), node_.mounts.end());
  if (proof_) request.set_challenger_incarnation(ToInteger(proof_->master.incarnation));
  const std::string payload = EncodeMessage(node_, std::move(message));

  for (const auto& [member, peer] : detector_.GetPeers()) {
    if (member.id == node_.self.id) continue;
    const bool is_master = member.id == node_.GetView().recovery_master;
    if (is_master || !peer.was_heard || detector_.GetSilence(peer) >= kReachabilityProbeInterval) {
      transport_.Send(member.id, payload);
    }
    const bool needs_proof = !is_verified_ && !(proof_ && proof_->master == member);
    if (is_master && peer.was_heard && needs_proof && !has_job_in_flight_) {
      tasks_.Spawn(PrepareProof(member));
    }
  }
}

void Joiner::HandleChallenge(Member sender, const proto::JoinChallenge& challenge) {
  if (has_job_in_flight_ || !proof_ || proof_->master != sender ||
      Incarnation{challenge.joiner_incarnation()} != node_.self.incarnation) {
    return;
  }
  const FencingMethod method = options_.fencing_method;
  if (challenge.fencing_method() != GetFencingMethodName(method)) {
    refuse_(fmt::format("this node has fencing={:?}, but node {} has fencing={:?}",
                        GetFencingMethodName(method), sender.id, challenge.fencing_method()));
  } else if (method == FencingMethod::kProcess && challenge.boot_id() != node_.identity.boot_id) {
    refuse_(fmt::format(R"(node {} runs on another host, which fencing="process" cannot fence; )"
                        R"(expected fencing="command" or fencing="cephfs")",
                        sender.id));
  } else if (!proof_->incoherence) {
    tasks_.Spawn(VerifyProof());
  } else if (const std::uint64_t counter = GetLeaseCounter(sender);
             counter > proof_->lease_counter) {
    proof_->lease_counter = counter;
    if (++proof_->advance_count >= kRefusalAdvanceCount) refuse_(*proof_->incoherence);
  }
}

std::optional<NodeId> Joiner::FindUnreachableMember() const {
  for (const auto& [member, peer] : detector_.GetPeers()) {
    if (!peer.was_heard || detector_.GetSilence(peer) >= kReachabilityTimeout) return member.id;
  }
  return std::nullopt;
}

std::uint64_t Joiner::GetLeaseCounter(Member master) const {
  const auto peer = detector_.GetPeers().find(master);
  return peer == detector_.GetPeers().end() ? 0 : peer->second.message.heartbeat().lease_counter();
}

Task<> Joiner::PrepareProof(Member master) {
  DiscardProof();
  has_job_in_flight_ = true;
  const auto file = co_await incarnations_.RunJob([&](const Directory& directory) {
    return PrepareCoherenceProof(directory, node_.self, master);
  });
  has_job_in_flight_ = false;
  if (!file) co_return warning_.Log(file.error().message);
  proof_ = Proof{master, *file};
}

Task<> Joiner::VerifyProof() {
  has_job_in_flight_ = true;
  const auto incoherence = co_await incarnations_.RunJob([this](const Directory& directory) {
    return FindIncoherence(directory, node_.self, proof_->master, proof_->file);
  });
  has_job_in_flight_ = false;
  if (!incoherence) co_return warning_.Log(incoherence.error().message);
  if (*incoherence && !detector_.GetPeers().contains(proof_->master)) co_return;
  if (*incoherence) {
    proof_->incoherence = *incoherence;
    proof_->lease_counter = GetLeaseCounter(proof_->master);
    co_return;
  }
  DiscardProof();
  is_verified_ = true;
}

void Joiner::DiscardProof() {
  if (proof_) incarnations_.CloseFile(std::exchange(proof_, std::nullopt)->file);
}

}  // namespace godwit::membership
