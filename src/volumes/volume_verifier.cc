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

// Elsewhere a flush makes no request. ceph-fuse reports lost writes only to a flush, and GlusterFS
// needs a sync.
bool CanOmitFlush(const MountInfo& mount) {
  return mount.type.starts_with("fuse") && mount.type != "fuse.ceph-fuse" &&
         mount.type != "fuse.glusterfs";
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
  if (CanOmitFlush(*info)) {
    WriteVisibility& visibility = write_visibilities_[id];
    const bool is_other_mount =
        entry != verifications_.end() &&
        (entry->second.device != directory.metadata.device || entry->second.info != *info);
    if (is_other_mount && visibility == WriteVisibility::kImmediate)
      visibility = WriteVisibility::kUnknown;
    result->write_visibility = &visibility;
  }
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
  if (turn.name().empty()) UpdateWriteVisibility(turn);
  poll_.SendResponse(sender, message.request_id(), {});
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
  turn.set_file_system_id(address.file_system_id);
  CoherenceProbe probe(closer_, root, turn.name());
  turn = co_await RunRounds(probe, partner, std::move(turn), partner && CanOmitFlush(mount.info));
  if (turn.has_incoherence()) co_return Fail(ShareError{turn.incoherence()});
  if (turn.needs_flush()) {
    // Nodes that share a mount, and so its cache, have passed the test with each other.
    proto::FilesMessage request;
    request.mutable_probe_turn()->set_file_system_id(address.file_system_id);
    request.mutable_probe_turn()->set_needs_flush(true);
    co_await poll_.AskMembers([&](NodeId) { return request; }, kTurnTimeout);
  }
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
  // The test continues only if the initiator has begun it.
  co_await RunRounds(probe, initiator, std::move(turn), /*tests_flush=*/true);
}

Task<VolumeVerifier::Turn> VolumeVerifier::RunRounds(CoherenceProbe& probe,
                                                     std::optional<NodeId> partner, Turn turn,
                                                     bool tests_flush) {
  const NodeId self = environment_.self.id;
  const bool is_initiator = turn.round() == 0;
  const auto entry = mailboxes_.try_emplace(turn.name(), environment_.scheduler).first;
  Mailbox& mailbox = entry->second;
  bool should_remove_files = true;
  while (!HasEnded(turn)) {
    CoherenceProbe::FlushTest flush_test{turn.unflushed_write_count(), turn.needs_flush()};
    const auto finding = co_await storage_.Run([&](FileSystem& file_system) {
      return probe.RunRound(file_system, turn.round(), tests_flush ? &flush_test : nullptr);
    });
    turn.set_unflushed_write_count(flush_test.write_count);
    turn.set_needs_flush(flush_test.needs_flush);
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
  UpdateWriteVisibility(turn);
  if (should_remove_files) {
    co_await storage_.Run([&](FileSystem& file_system) { probe.RemoveFiles(file_system); });
  }
  co_return turn;
}

// A missed write outweighs all other results, until the node restarts.
void VolumeVerifier::UpdateWriteVisibility(const Turn& turn) {
  if (turn.has_incoherence()) return;  // Its initiator will not serve the volume.
  if (turn.needs_flush()) {
    write_visibilities_[turn.file_system_id()] = WriteVisibility::kAfterFlush;
  } else if (turn.round() > CoherenceProbe::kLastRound &&
             turn.unflushed_write_count() == CoherenceProbe::kLastRound) {
    WriteVisibility& visibility = write_visibilities_[turn.file_system_id()];
    if (visibility == WriteVisibility::kUnknown) visibility = WriteVisibility::kImmediate;
  }
}

void VolumeVerifier::SendTurn(NodeId recipient, const Turn& turn) {
  proto::FilesMessage message;
  *message.mutable_probe_turn() = turn;
  poll_.SendMessage(recipient, std::move(message));
}

}  // namespace godwit::files
