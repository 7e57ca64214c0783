#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "intent_log/log_writer.h"
#include "membership/member_poll.h"

namespace godwit::intent_log {

// Keeps facts that must outlive this node, and gives every node those that dead nodes have left.
//
// Each incarnation writes only its own log, and a log is read only after its writer's death. So
// no call touches a file that a silent host has cached. An *orphan* is an intent in such a dead log
// that has not ended. To end an intent of another log, a node commits a *tombstone* to its own. It
// keeps that until no log has the intent: every member has removed its own, and the recovery master
// has deleted the dead logs that have it. tests/model/intent_log.pml models this.
class IntentLog {
 public:
  using Message = wire::IntentLogMessage;
  using OrphanHandler = Function<void(const Intent&)>;

  IntentLog(Environment environment, Storage& storage, std::string cluster_directory,
            PeerSender<Message> send);

  void HandleView(const cluster_log::View& view);
  void HandleMessage(NodeId sender, const Message& message);

  // That of the first view in which this incarnation is a member.
  Generation GetAdmissionGeneration() const { return admission_generation_; }

  // Returns an ID whose key no other call returns, on any node.
  IntentId AllocateId(IntentKind kind);

  // The intent is durable if this succeeds. Otherwise only a crash within the next commit can leave
  // it. An EndIntent that has preceded it, on any node, may or may not end it.
  Task<SystemResult<>> AppendIntent(Intent intent);
  // A crash or a storage error can lose the intent.
  void StartAppend(Intent intent) { writer_.QueueIntent(std::move(intent)); }
  // Extends the file, so that appends need no free space while the intents and tombstones have at
  // most `size` bytes.
  Task<SystemResult<>> ReserveSpace(std::size_t size) { return writer_.ReserveSpace(size); }
  // Fails if this node's log still cannot store an intent after an earlier failure. Without such a
  // failure it makes no storage call.
  Task<SystemResult<>> CheckAvailability() { return writer_.CheckAvailability(); }

  // These three end the intent with the kind and key of `id`, unless it has a higher version. After
  // an error, the end takes effect once the storage works again.
  //
  // Durably ends it in all logs, and waits for no other node.
  Task<SystemResult<>> EndIntent(IntentId id);
  // Durably ends it in this incarnation's log.
  Task<SystemResult<>> EndOwnIntent(IntentId id);
  // The same, without waiting.
  void DiscardOwnIntent(const IntentId& id) { writer_.RemoveIntent(id); }

  const IntentTable& GetOwnIntents() const { return writer_.GetContent().intents; }

  // `handler` gets each orphan of `kind` when this node reads its log. Like ListOrphans, it can get
  // one whose end this node has not learned yet.
  void SetOrphanHandler(IntentKind kind, OrphanHandler handler) {
    orphan_handlers_[kind] = std::move(handler);
  }
  // Succeeds once this node has read the logs of all incarnations that are dead in its view. It
  // waits for no other node, unless its own read fails.
  Task<SystemResult<>> ReadOrphans();
  // Repeats that until it succeeds.
  Task<> WaitForOrphans();
  std::vector<Intent> ListOrphans(IntentKind kind) const;

  // Returns false if the intent has ended. It is an orphan, or was appended by `writer`, which can
  // be this node. The result reflects every end that has completed before this call, so this waits
  // for each member's answer or death.
  Task<SystemResult<bool>> ConfirmIntent(IntentId id, std::optional<NodeId> writer = std::nullopt);

 private:
  struct DeadLog {
    LogContent content;
    IntentTable orphans;  // The intents of `content` whose end this node does not know.
    Time read_time;
  };

  Task<SystemResult<>> RefreshDeadLogs();
  Task<SystemResult<wire::DeadLogs>> ReadStorage(const Message::ReadDeadLogs& request);
  Task<std::optional<wire::DeadLogs>> AskMembersToRead(const Message& request);
  void EndOrphans(const IntentId& tombstone);

  using Tombstones = std::shared_ptr<const IntentTable>;

  bool IsOrphan(const IntentId& id) const;
  Task<SystemResult<Tombstones>> ExchangeTombstones();
  Message StartExchange(bool needs_tombstones);
  Task<> AnswerRequest(NodeId sender, Message request);

  bool IsRecoveryMaster() const;
  void ScheduleCollection();
  Task<> CollectGarbage();
  bool HasOrphans(const DeadLog& log) const;
  void DiscardObsoleteTombstones();

  Environment environment_;
  Storage& storage_;
  std::string cluster_directory_;
  membership::MemberPoll<Message> poll_;
  LogWriter writer_;
  Generation admission_generation_{};
  std::uint64_t last_serial_number_ = 0;
  std::map<IntentKind, OrphanHandler> orphan_handlers_;
  std::map<std::string, DeadLog> dead_logs_;
  // Counts this node's admission and each later view that declares a death.
  std::uint64_t death_count_ = 0;
  std::optional<std::uint64_t> read_death_count_;  // That which `dead_logs_` reflects.
  IntentTable spread_tombstones_;  // Those of this log that end no intent of a live log.
  IntentTable sent_tombstones_;    // Those of the exchange in progress.
  CoalescedCall<SystemResult<>> refresh_;
  CoalescedCall<SystemResult<Tombstones>> exchange_;
  bool is_confirmation_waiting_ = false;  // For the next run of `exchange_`.
  bool is_collecting_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::intent_log
