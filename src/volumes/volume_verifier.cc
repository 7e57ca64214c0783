#include "volumes/volume_verifier.h"

#include <fmt/format.h>

#include "effects/unsafe_mounts.h"

namespace godwit::files {
namespace {

constexpr Duration kPartnerSearchTimeout = 1s;
constexpr Duration kTurnTimeout = 2s;
constexpr std::size_t kMaxPartnerCount = 2;
// A result expires because a later mount can have the same device number and options.
constexpr Duration kResultLifetime = 600s;
constexpr Duration kFailureLifetime = 5s;
// After a probe that its partners were too busy to complete. All shares of the volume would
// otherwise repeat it, one at a time.
constexpr Duration kRetryDelay = 20s;

bool HasEnded(const proto::FilesMessage::ProbeTurn& turn) {
  return turn.round() > CoherenceProbe::kLastRound || turn.outcome_case() != turn.OUTCOME_NOT_SET;
}

}  // namespace

Task<ShareResult<Mount>> VolumeVerifier::VerifyMount(const ShareAddress& address,
                                                     const ShareDirectory& directory,
                                                     Purpose purpose) {
  std::optional<std::string> defect;
  const auto info = co_await storage_.Run([&](FileSystem& file_system) {
    auto mount = file_system.GetMountInfo(*directory.descriptor);
    if (mount) defect = FindMountDefect(file_system, *directory.descriptor, *mount);
    return mount;
  });
  if (!info) co_return Fail(ToShareError(info.error()));
  if (defect) co_return Fail(ShareError{*std::move(defect)});
  if (info->is_local && purpose == Purpose::kService)
    co_return Mount{*info, IoMode::kBuffered, true};

  const std::uint32_t id = address.file_system_id;
  while (running_verifications_.contains(id)) co_await completion_.Wait();
  const auto entry = verifications_.find(id);
  const bool is_known = purpose == Purpose::kService && entry != verifications_.end() &&
                        entry->second.device == directory.metadata.device &&
                        entry->second.info == *info &&
                        environment_.scheduler.GetTime() < entry->second.expiry;
  ShareResult<Mount> result =
      is_known ? entry->second.result
               : Mount{*info, info->is_local ? IoMode::kBuffered : IoMode::kDirect};
  if (!result || result->is_verified ||
      (is_known && environment_.scheduler.GetTime() < entry->second.retry_time)) {
    co_return result;
  }

  running_verifications_[id] = purpose;
  const std::vector<NodeId> partners = co_await FindPartners(id, purpose);
  const bool needs_mode = partners.empty() && !is_known && !info->is_local;
  if (needs_mode) result = co_await RunProbe(address, *directory.descriptor, *result, std::nullopt);
  for (const NodeId partner : partners) {
    if (result && !result->is_verified)
      result = co_await RunProbe(address, *directory.descriptor, *result, partner);
  }
  if (purpose == Purpose::kService && (needs_mode || !partners.empty())) {
    const Time now = environment_.scheduler.GetTime();
    verifications_[id] = {directory.metadata.device, *info, result,
                          now + (result && result->is_probed ? kResultLifetime : kFailureLifetime),
                          partners.empty() ? now : now + kRetryDelay};
  }
  running_verifications_.erase(id);
  completion_.NotifyAll();
  co_return result;
}

void VolumeVerifier::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  if (message.has_check_volume_use()) {
    // Two nodes that start at the same time would otherwise both find no partner.
    const auto running = running_verifications_.find(message.check_volume_use());
    MemberPoll::Response response;
    response.set_is_in_use(
        is_serving_(message.check_volume_use()) ||
        (running != running_verifications_.end() && running->second == Purpose::kService));
    return poll_.SendResponse(sender, message.request_id(), std::move(response));
  }
  const Turn& turn = message.probe_turn();
  if (const auto entry = mailboxes_.find(turn.name()); entry != mailboxes_.end()) {
    entry->second.received_turn = turn;
    entry->second.arrival.NotifyAll();
  } else if (turn.round() == 1 && !HasEnded(turn)) {
    tasks_.Spawn(JoinProbe(sender, turn));
  }
}

Task<std::vector<NodeId>> VolumeVerifier::FindPartners(std::uint32_t file_system_id,
                                                       Purpose purpose) {
  proto::FilesMessage request;
  request.set_check_volume_use(file_system_id);
  const MemberPoll::Outcome outcome =
      co_await poll_.AskMembers([&](NodeId) { return request; }, kPartnerSearchTimeout);
  const NodeId self = environment_.self.id;
  std::vector<NodeId> partners;
  for (const auto& [node, response] : outcome.responses) {
    if (node != self && (response.is_in_use() || purpose == Purpose::kDiagnosis))
      partners.push_back(node);
  }
  // Each node starts with its successor, which spreads the probes.
  std::ranges::rotate(partners, std::ranges::upper_bound(partners, self));
  partners.resize(std::min(partners.size(), kMaxPartnerCount));
  co_return partners;
}

Task<ShareResult<Mount>> VolumeVerifier::RunProbe(const ShareAddress& address, Descriptor root,
                                                  Mount mount, std::optional<NodeId> partner) {
  environment_.counters.Increment("files.coherence_probes");
  Turn turn;
  turn.set_name(fmt::format(".godwit:probe:{:x}:{}", ToInteger(environment_.self.incarnation),
                            ++probe_count_));
  turn.set_path(address.path);
  turn.set_volume_id(address.volume.id);
  turn.set_colocated_path(address.volume.colocated_path);
  CoherenceProbe probe(closer_, root, turn.name());
  turn = co_await RunRounds(probe, partner, std::move(turn));
  if (turn.has_incoherence()) co_return Fail(ShareError{turn.incoherence()});
  // A read-only volume fails every probe, so only the first failure is logged.
  if (turn.has_error() && !verifications_.contains(address.file_system_id)) {
    environment_.logger.warn("cannot test the coherence of path={:?}: {}", address.path,
                             turn.error());
  }
  if (!mount.info.is_local) mount.io_mode = probe.GetIoMode();
  mount.is_probed = turn.round() > 0;
  mount.is_verified = turn.round() > CoherenceProbe::kLastRound;
  co_return mount;
}

Task<> VolumeVerifier::JoinProbe(NodeId initiator, Turn turn) {
  const ShareAddress address{.path = turn.path(),
                             .volume = {turn.volume_id(), turn.colocated_path()}};
  const auto directory = co_await OpenShareDirectory(storage_, closer_, address);
  if (!directory) {
    turn.set_error(fmt::format("node {}: {}", environment_.self.id, directory.error().message));
    co_return SendTurn(initiator, turn);
  }
  CoherenceProbe probe(closer_, *directory->descriptor, turn.name());
  co_await RunRounds(probe, initiator, std::move(turn));
}

Task<VolumeVerifier::Turn> VolumeVerifier::RunRounds(CoherenceProbe& probe,
                                                     std::optional<NodeId> partner, Turn turn) {
  const NodeId self = environment_.self.id;
  const bool is_initiator = turn.round() == 0;
  const auto entry = mailboxes_.try_emplace(turn.name(), environment_.scheduler).first;
  Mailbox& mailbox = entry->second;
  bool should_remove_files = true;
  while (!HasEnded(turn)) {
    const auto finding = co_await storage_.Run(
        [&](FileSystem& file_system) { return probe.RunRound(file_system, turn.round()); });
    if (!finding) {
      turn.set_error(
          fmt::format("node {}: {}", self, std::make_error_code(finding.error()).message()));
    } else if (*finding) {
      turn.set_incoherence(
          fmt::format("after a change by node {}, node {} {}", *partner, self, **finding));
    } else {
      turn.set_round(turn.round() + 1);
    }
    if (!partner) break;
    // NFS and libfuse would keep an open file under another name, and the directory with it.
    if (HasEnded(turn))
      co_await storage_.Run([&](FileSystem& file_system) { probe.CloseFile(file_system); });
    SendTurn(*partner, turn);
    should_remove_files = is_initiator || !HasEnded(turn);
    if (HasEnded(turn)) break;

    // The partner waits longer, so its removal of the files never looks like an incoherence.
    Timer timer(environment_.scheduler);
    timer.Start(is_initiator ? kTurnTimeout : 30 * kTurnTimeout,
                [&] { mailbox.arrival.NotifyAll(); });
    if (!mailbox.received_turn) co_await mailbox.arrival.Wait();
    if (mailbox.received_turn) {
      turn = *std::exchange(mailbox.received_turn, std::nullopt);
    } else {
      turn.set_error(fmt::format("node {} does not answer", *partner));
      SendTurn(*partner, turn);
    }
  }
  mailboxes_.erase(entry);
  if (should_remove_files) {
    co_await storage_.Run([&](FileSystem& file_system) { probe.RemoveFiles(file_system); });
  }
  co_return turn;
}

void VolumeVerifier::SendTurn(NodeId recipient, const Turn& turn) {
  proto::FilesMessage message;
  *message.mutable_probe_turn() = turn;
  poll_.SendMessage(recipient, std::move(message));
}

}  // namespace godwit::files
