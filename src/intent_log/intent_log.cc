#include "intent_log/intent_log.h"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "intent_log/log_directory.h"

namespace godwit::intent_log {
namespace {

constexpr Duration kCollectionInterval = 1s;
constexpr Duration kReadRetryDelay = 100ms;
constexpr Duration kRemoteReadTimeout = 2s;

bool HasIntentThrough(const IntentTable& intents, const IntentId& tombstone) {
  const Intent* intent = intents.Find(tombstone);
  return intent != nullptr && intent->id.version <= tombstone.version;
}

}  // namespace

IntentLog::IntentLog(Environment environment, Storage& storage, std::string cluster_directory,
                     PeerSender<Message> send)
    : environment_(environment),
      storage_(storage),
      cluster_directory_(std::move(cluster_directory)),
      poll_(environment.scheduler, std::move(send)),
      writer_(environment, storage),
      refresh_(environment.scheduler, [this] { return RefreshDeadLogs(); }),
      exchange_(environment.scheduler, [this] { return ExchangeTombstones(); }) {}

void IntentLog::HandleView(const cluster_log::View& view) {
  if (death_count_ == 0 && !view.HasMember(environment_.self)) return;
  const std::vector<Member> previous_members = poll_.GetLiveMembers();
  poll_.HandleView(view);
  if (death_count_ == 0) {
    admission_generation_ = view.generation;
    writer_.Open({cluster_directory_, FormatLogName(environment_.self, view.generation)});
  }
  const auto is_live = [this](Member member) { return poll_.IsLive(member); };
  if (death_count_ == 0 || !std::ranges::all_of(previous_members, is_live)) ++death_count_;
  ScheduleCollection();
}

void IntentLog::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_response()) return poll_.HandleResponse(sender, message);
  tasks_.Spawn(AnswerRequest(sender, message));
}

IntentId IntentLog::AllocateId(IntentKind kind) {
  return {kind, fmt::format("{:x}.{:x}", ToInteger(environment_.self.incarnation),
                            ++last_serial_number_)};
}

Task<SystemResult<>> IntentLog::AppendIntent(Intent intent) {
  writer_.QueueIntent(std::move(intent));
  co_return co_await writer_.CommitIntents();
}

Task<SystemResult<>> IntentLog::EndIntent(IntentId id) {
  // A member can have appended the intent since it answered for an earlier tombstone.
  spread_tombstones_.RemoveThrough(id);
  sent_tombstones_.RemoveThrough(id);
  const bool needs_commit = writer_.AddTombstone(id);
  ScheduleCollection();
  SystemResult<> result;
  if (needs_commit) result = co_await writer_.CommitEnds();
  co_return result.map([&] { EndOrphans(id); });
}

Task<SystemResult<>> IntentLog::EndOwnIntent(IntentId id) {
  writer_.RemoveIntent(id);
  co_return co_await writer_.CommitEnds();
}

Task<SystemResult<>> IntentLog::ReadOrphans() {
  SystemResult<> result;
  while (result && read_death_count_ != death_count_) result = co_await refresh_.Run();
  co_return result;
}

Task<> IntentLog::WaitForOrphans() {
  while (death_count_ == 0 || !co_await ReadOrphans())
    co_await SleepFor(environment_.scheduler, kReadRetryDelay);
}

std::vector<Intent> IntentLog::ListOrphans(IntentKind kind) const {
  IntentTable latest;
  for (const auto& [name, log] : dead_logs_) {
    for (const Intent& orphan : log.orphans) {
      if (orphan.id.kind == kind) latest.Insert(orphan);
    }
  }
  return {latest.begin(), latest.end()};
}

// A tombstone is discarded once its intent is in no log, so the logs are examined after the
// exchange.
Task<SystemResult<bool>> IntentLog::ConfirmIntent(IntentId id, std::optional<NodeId> writer) {
  if (const auto read = co_await ReadOrphans(); !read) co_return Fail(read.error());
  if (!writer && !IsOrphan(id)) co_return false;
  is_confirmation_waiting_ = true;
  const auto tombstones = co_await exchange_.Run();
  if (!tombstones) co_return Fail(tombstones.error());
  if ((*tombstones)->Covers(id)) co_return false;
  if (writer) {
    Message request;
    Encode(id, *request.mutable_find_intent());
    const auto response = co_await poll_.AskMember(*writer, std::move(request));
    if (response && response->has_intent()) co_return true;
  }
  co_return (co_await ReadOrphans()).map([&] { return IsOrphan(id); });
}

bool IntentLog::IsOrphan(const IntentId& id) const {
  return std::ranges::any_of(std::views::values(dead_logs_),
                             [&](const DeadLog& log) { return log.orphans.Covers(id); });
}

// Reads the dead logs that are new to this node, and forgets those that have been deleted.
Task<SystemResult<>> IntentLog::RefreshDeadLogs() {
  const std::uint64_t death_count = death_count_;
  Message request;
  Message::ReadDeadLogs& read = *request.mutable_read_dead_logs();
  for (const auto& [name, log] : dead_logs_) read.add_known_names(name);
  auto stored = co_await ReadStorage(read);
  if (!stored) {
    auto remote = co_await AskMembersToRead(request);
    if (!remote) co_return Fail(stored.error());
    stored = *std::move(remote);
  }
  std::erase_if(dead_logs_, [&](const auto& log) { return !stored->logs().contains(log.first); });
  std::set<std::string> new_names;
  for (const auto& [name, snapshot] : stored->logs()) {
    if (dead_logs_.contains(name) || !IsDeadLog(name, poll_.GetView())) continue;
    DeadLog& log = dead_logs_[name];
    log.content.ApplyBatch(snapshot);
    log.orphans = log.content.intents;
    log.read_time = environment_.scheduler.GetTime();
    new_names.insert(name);
  }
  read_death_count_ = death_count;
  if (new_names.empty()) co_return SystemResult<>();
  for (const auto& [name, log] : dead_logs_) {
    for (const Intent& tombstone : log.content.tombstones) EndOrphans(tombstone.id);
  }
  for (const std::string& name : new_names) {
    for (const Intent& orphan : IntentTable(dead_logs_.at(name).orphans)) {
      const auto handler = orphan_handlers_.find(orphan.id.kind);
      if (handler != orphan_handlers_.end()) handler->second(orphan);
    }
  }
  ScheduleCollection();
  co_return SystemResult<>();
}

Task<SystemResult<wire::DeadLogs>> IntentLog::ReadStorage(const Message::ReadDeadLogs& request) {
  const std::set known_names(request.known_names().begin(), request.known_names().end());
  const cluster_log::View view = poll_.GetView();
  co_return co_await storage_.Run(MakeClusterDirectoryJobKey(), [&](FileSystem& file_system) {
    return ReadDeadLogs(file_system, cluster_directory_, view, known_names);
  });
}

// A fault of one host then does not fail that node's requests.
Task<std::optional<wire::DeadLogs>> IntentLog::AskMembersToRead(const Message& request) {
  const auto outcome =
      co_await poll_.AskMembers([&request](NodeId) { return request; }, kRemoteReadTimeout);
  for (const auto& [node, response] : outcome.responses) {
    if (response.error() != 0 || !poll_.GetView().HasNode(node)) continue;
    environment_.counters.Increment("intent_log.remote_reads");
    co_return response.dead_logs();
  }
  co_return std::nullopt;
}

void IntentLog::EndOrphans(const IntentId& tombstone) {
  for (auto& [name, log] : dead_logs_) log.orphans.RemoveThrough(tombstone);
}

// Sends this log's tombstones to all members, and learns the end of each orphan that has ended.
//
// A tombstone is in a dead log or at a member, and only moves from the former to the latter. So the
// dead logs are read first. It is discarded once the intent's log is deleted, so they are listed
// again afterwards. A member that dies instead of answering leaves a new dead log.
Task<SystemResult<IntentLog::Tombstones>> IntentLog::ExchangeTombstones() {
  const bool is_confirming = std::exchange(is_confirmation_waiting_, false);
  const auto tombstones = std::make_shared<IntentTable>();
  while (true) {
    if (const auto read = co_await ReadOrphans(); !read) co_return Fail(read.error());
    const std::uint64_t death_count = death_count_;
    const Message request = StartExchange(is_confirming || !dead_logs_.empty());
    if (const auto committed = co_await writer_.CommitEnds(); !committed)
      co_return Fail(committed.error());
    bool is_spread = true;
    IntentTable received;
    for (const auto& [node, response] : co_await poll_.AskMembers(request)) {
      is_spread &= response.error() == 0;
      for (const wire::IntentId& encoded : response.tombstones()) {
        received.Insert({Decode(encoded)});
        // It may not be durable, and this node is about to act on it.
        if (response.error() != 0) writer_.AddTombstone(Decode(encoded));
      }
    }
    SystemResult<> result;
    if (!is_spread) result = co_await writer_.CommitEnds();
    if (result && !dead_logs_.empty()) result = co_await refresh_.Run();
    if (!result) co_return Fail(result.error());
    for (const Intent& tombstone : received) {
      EndOrphans(tombstone.id);
      tombstones->Insert(tombstone);
    }
    if (death_count != death_count_) continue;
    for (const auto& [name, log] : dead_logs_) {
      for (const Intent& tombstone : log.content.tombstones) tombstones->Insert(tombstone);
    }
    for (const Intent& tombstone : std::exchange(sent_tombstones_, {})) {
      if (is_spread) spread_tombstones_.Insert(tombstone);
    }
    DiscardObsoleteTombstones();
    ScheduleCollection();
    co_return tombstones;
  }
}

IntentLog::Message IntentLog::StartExchange(bool needs_tombstones) {
  sent_tombstones_ = {};
  Message request;
  Message::Exchange& exchange = *request.mutable_exchange();
  exchange.set_needs_tombstones(needs_tombstones);
  for (const Intent& tombstone : writer_.GetContent().tombstones) {
    if (spread_tombstones_.Covers(tombstone.id)) continue;
    Encode(tombstone.id, *exchange.add_tombstones());
    sent_tombstones_.Insert(tombstone);
  }
  return request;
}

Task<> IntentLog::AnswerRequest(NodeId sender, Message request) {
  Message::Response response;
  SystemResult<> result;
  if (request.has_read_dead_logs()) {
    result = (co_await ReadStorage(request.read_dead_logs())).map([&](wire::DeadLogs&& logs) {
      *response.mutable_dead_logs() = std::move(logs);
    });
  } else if (request.has_find_intent()) {
    const bool has_intent = GetOwnIntents().Covers(Decode(request.find_intent()));
    response.set_has_intent(has_intent || !co_await writer_.CommitEnds());
  } else {
    bool needs_commit = false;
    for (const wire::IntentId& tombstone : request.exchange().tombstones()) {
      writer_.RemoveIntent(Decode(tombstone));
      EndOrphans(Decode(tombstone));
      needs_commit = true;
    }
    if (request.exchange().needs_tombstones()) {
      for (const Intent& tombstone : writer_.GetContent().tombstones)
        Encode(tombstone.id, *response.add_tombstones());
    }
    if (needs_commit || !response.tombstones().empty()) result = co_await writer_.CommitEnds();
  }
  if (!result) response.set_error(static_cast<int>(result.error()));
  poll_.SendResponse(sender, request.request_id(), std::move(response));
}

bool IntentLog::IsRecoveryMaster() const {
  return poll_.GetView().recovery_master == environment_.self.id;
}

void IntentLog::ScheduleCollection() {
  if (!is_collecting_) tasks_.Spawn(CollectGarbage());
}

Task<> IntentLog::CollectGarbage() {
  is_collecting_ = true;
  while (!writer_.GetContent().tombstones.IsEmpty() ||
         (IsRecoveryMaster() && (!dead_logs_.empty() || read_death_count_ != death_count_))) {
    co_await SleepFor(environment_.scheduler, kCollectionInterval);
    if (!co_await ReadOrphans()) continue;
    if (writer_.GetContent().tombstones.IsEmpty() && dead_logs_.empty()) continue;
    std::vector<std::string> obsolete_names;
    for (const auto& [name, log] : dead_logs_) {
      if (!IsRecoveryMaster() || HasOrphans(log)) continue;
      obsolete_names.push_back(name);
      for (const Intent& tombstone : log.content.tombstones) writer_.AddTombstone(tombstone.id);
    }
    // This commits the inherited tombstones, and every member then knows whom to ask for them.
    if (!co_await exchange_.Run()) continue;
    for (const std::string& name : obsolete_names) {
      std::ignore = co_await storage_.Run([&](FileSystem& file_system) {
        return RemoveLogFile(file_system, cluster_directory_, name);
      });
    }
    if (!obsolete_names.empty()) std::ignore = co_await refresh_.Run();
  }
  is_collecting_ = false;
}

bool IntentLog::HasOrphans(const DeadLog& log) const {
  const Duration age = environment_.scheduler.GetTime() - log.read_time;
  return std::ranges::any_of(log.orphans, [age](const Intent& orphan) {
    return !orphan.retention || age < *orphan.retention;
  });
}

// Requires: `dead_logs_` has every log whose writer did not answer for these tombstones.
void IntentLog::DiscardObsoleteTombstones() {
  for (const Intent& tombstone : IntentTable(spread_tombstones_)) {
    const auto has_intent = [&](const DeadLog& log) {
      return HasIntentThrough(log.content.intents, tombstone.id);
    };
    if (std::ranges::any_of(std::views::values(dead_logs_), has_intent)) continue;
    writer_.DiscardTombstone(tombstone.id);
    spread_tombstones_.RemoveThrough(tombstone.id);
  }
}

}  // namespace godwit::intent_log
