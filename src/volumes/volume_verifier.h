#pragma once

#include <map>
#include <optional>

#include "effects/environment.h"
#include "volumes/coherence_probe.h"
#include "volumes/member_poll.h"
#include "volumes/share_directory.h"

namespace godwit::files {

// Whether another host sees a direct write to a volume as soon as the call has returned.
enum class WriteVisibility : std::uint8_t { kUnknown, kImmediate, kAfterFlush };

// How this node uses one mount.
struct Mount {
  MountInfo info;
  IoMode io_mode = IoMode::kBuffered;
  // It is local, or has passed a CoherenceProbe. Otherwise no other node served the volume, none
  // answered, or the probe could not write.
  bool is_verified = false;
  bool is_probed = false;  // The probe's first round has completed, so `io_mode` is no guess.
  // Can be null. Later probes change its target, also those of other nodes.
  const WriteVisibility* write_visibility = nullptr;

  bool HasSynchronousWrites() const {
    return io_mode == IoMode::kDirect && write_visibility != nullptr &&
           *write_visibility == WriteVisibility::kImmediate;
  }
};

// Decides whether this node may serve a volume through its mount, and how. Before it serves network
// storage, it runs a CoherenceProbe with one node that already does. The nodes that serve a volume
// are thus coherent with each other, and one bad mount does not stop the others.
// See journal/close-to-open-storage.md.
class VolumeVerifier {
 public:
  enum class Purpose : std::uint8_t {
    kService,    // Reuses a recent result.
    kDiagnosis,  // Probes any mount again, with any node that has the volume.
  };

  VolumeVerifier(Environment environment, Storage& storage, DescriptorCloser& closer,
                 MemberPoll& poll, Function<bool(std::uint32_t file_system_id)> is_serving)
      : environment_(environment),
        storage_(storage),
        closer_(closer),
        poll_(poll),
        is_serving_(std::move(is_serving)),
        completion_(environment.scheduler) {}

  // Fails with the cause if the mount of `directory` must not be used.
  Task<ShareResult<Mount>> VerifyMount(const ShareAddress& address, const ShareDirectory& directory,
                                       Purpose purpose);

  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

 private:
  using Turn = proto::FilesMessage::ProbeTurn;

  struct Verification {
    std::uint64_t device = 0;
    MountInfo info;
    ShareResult<Mount> result;
    Time expiry;
    Time retry_time;  // Until then, a `result` that is not verified is reused too.
  };

  // Receives the turns of one probe, on either side.
  struct Mailbox {
    explicit Mailbox(Scheduler& scheduler) : arrival(scheduler) {}

    std::optional<Turn> received_turn;
    WaitQueue arrival;
  };

  Task<std::vector<NodeId>> FindPartners(std::uint32_t file_system_id, Purpose purpose);
  // Without a partner, only selects the mode.
  Task<ShareResult<Mount>> RunProbe(const ShareAddress& address, Descriptor root, Mount mount,
                                    std::optional<NodeId> partner);
  Task<> JoinProbe(NodeId initiator, Turn turn);
  // Runs `turn.round`, and alternates with `partner`. Returns the turn that ended the probe.
  Task<Turn> RunRounds(CoherenceProbe& probe, std::optional<NodeId> partner, Turn turn,
                       bool tests_flush);
  void UpdateWriteVisibility(const Turn& turn);
  void SendTurn(NodeId recipient, const Turn& turn);

  Environment environment_;
  Storage& storage_;
  DescriptorCloser& closer_;
  MemberPoll& poll_;
  Function<bool(std::uint32_t)> is_serving_;
  std::map<std::uint32_t, Verification> verifications_;          // By file system ID.
  std::map<std::uint32_t, WriteVisibility> write_visibilities_;  // Never erased.
  std::map<std::uint32_t, Purpose> running_verifications_;
  std::map<std::string, Mailbox> mailboxes_;  // By the name of the probe's directory.
  std::uint64_t probe_count_ = 0;
  WaitQueue completion_;
  TaskScope tasks_;
};

}  // namespace godwit::files
