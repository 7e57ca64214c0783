#include "namespace/transactions/removed_entries.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/check.h"
#include "base/progress.h"
#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "file_store/entry_value.h"
#include "records/codec.h"

namespace godwit::files {
namespace {

constexpr std::int64_t kWindowTickCount = RemovedEntries::kWindow / 1s;
constexpr std::int64_t kRenewalTickCount = kWindowTickCount / 3;
constexpr std::size_t kMaxMessageSize = 1 << 20;
// Bounds what the log stores of an intent apart from its payload.
constexpr std::int64_t kIntentOverheadSize = 64;

RemovedEntries::Key GetKey(const proto::RemovedEntry& entry) {
  return {records::Decode(entry.directory()), entry.name_hash(), entry.uid()};
}

RemovedEntries::Key GetWildcardKey(std::uint32_t uid) { return {records::RecordKey(), 0, uid}; }

intent_log::IntentId GetWildcardId(const intent_log::IntentId& entry_id, std::uint32_t uid) {
  return {entry_id.kind, fmt::format("user-{}", uid), entry_id.version};
}

proto::RemovedEntry MakeWildcard(std::uint32_t uid, std::int64_t version) {
  FilePermissions permissions{.posix = {.uid = uid, .acl = access::PosixAcl::FromMode(0600)}};
  permissions.descriptor = DeriveDescriptor(permissions, {});
  proto::RemovedEntry wildcard;
  wildcard.set_uid(uid);
  wildcard.set_version(version);
  wildcard.set_permissions(EncodePermissions(permissions));
  return wildcard;
}

}  // namespace

RemovedEntries::RemovedEntries(Environment environment, MemberPoll& poll,
                               intent_log::IntentLog& log, std::function<bool()> has_lease)
    : environment_(environment), poll_(poll), log_(log), has_lease_(std::move(has_lease)) {
  log_.SetOrphanHandler(
      intent_log::IntentKind::kRemovedName, [this](const intent_log::Intent& intent) {
        proto::RemovedEntry entry;
        GODWIT_CHECK(entry.ParseFromString(intent.payload), "a removed entry is malformed");
        ImportEntry(entry);
      });
}

void RemovedEntries::HandleView() {
  if (poll_.GetView().HasMember(environment_.self) && !std::exchange(is_fetch_started_, true))
    tasks_.Spawn(FetchEntries());
  progress_.NotifyAll();
}

void RemovedEntries::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  if (sender != environment_.self.id) {
    if (message.has_fetch_removed_entries())
      SendEntries(sender, message.fetch_removed_entries().includes_other_nodes());
    for (const proto::RemovedEntry& entry : message.removed_entries().entries()) ImportEntry(entry);
  }
  proto::FilesMessage::Response response;
  response.set_has_fetched_entries(is_fetched_);
  response.set_max_removed_entry_version(max_known_version_);
  poll_.SendResponse(sender, message.request_id(), std::move(response));
}

Task<Status> RemovedEntries::RecordRemoval(Name name, records::RecordKey file,
                                           const FilePermissions* permissions,
                                           proto::RemovedEntry* published) {
  const proto::RemovedEntry* previous = FindLatestEntry(name);
  if (permissions == nullptr && (previous == nullptr || previous->permissions().empty()))
    co_return Status::kSuccess;
  if (!has_member_versions_ && !co_await AwaitInterruptibly(WaitForFlag(has_member_versions_)))
    co_return Status::kWithdrawn;
  const auto [directory, name_hash, uid] = name.key;
  proto::RemovedEntry entry;
  records::Encode(directory, *entry.mutable_directory());
  entry.set_name_hash(name_hash);
  entry.set_path_hash(name.path_hash);
  entry.set_uid(uid);
  // Release 0.4.0 relies on the wall time.
  max_known_version_ = std::max(environment_.scheduler.GetWallTime().time_since_epoch().count(),
                                max_known_version_ + 1);
  entry.set_version(max_known_version_);
  if (permissions != nullptr) entry.set_permissions(EncodePermissions(*permissions));
  if (published != nullptr) *published = entry;

  const records::ScopedLock retention = RetainEntries(file);
  Result<Status> status = co_await AwaitInterruptibly(WaitForBudget(uid));
  if (status) status = co_await AwaitInterruptibly(PublishEntry(std::move(entry), file));
  co_return status.value_or(Status::kWithdrawn);
}

Task<Status> RemovedEntries::RenewEntry(proto::RemovedEntry entry, records::RecordKey file) {
  const auto known = entries_.find(GetKey(entry));
  if (known != entries_.end() && known->second.message.version() >= entry.version()) {
    if (known->second.is_own && known->second.import_tick >= tick_ - 1) co_return Status::kSuccess;
    entry = known->second.message;
  }
  co_return co_await PublishEntry(std::move(entry), file);
}

records::ScopedLock RemovedEntries::RetainEntries(records::RecordKey file) {
  return records::ScopedLock(
      [this, position = retained_files_.insert(file)] { retained_files_.erase(position); });
}

Task<Result<std::optional<FilePermissions>>> RemovedEntries::FindPermissions(Name name) {
  if (!is_fetched_ && !co_await AwaitInterruptibly(WaitForFlag(is_fetched_)))
    co_return Fail(Status::kWithdrawn);
  const proto::RemovedEntry* entry = FindLatestEntry(name);
  const proto::RemovedEntry* wildcard =
      FindEntry(GetWildcardKey(std::get<std::uint32_t>(name.key)));
  if (wildcard != nullptr && (entry == nullptr || entry->version() < wildcard->version()))
    entry = wildcard;
  if (entry == nullptr || entry->permissions().empty()) co_return std::nullopt;
  co_return DecodePermissions(entry->permissions());
}

const proto::RemovedEntry* RemovedEntries::FindEntry(const Key& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second.message;
}

// A cancellation in another directory with that path does not apply to an entry with that key.
const proto::RemovedEntry* RemovedEntries::FindLatestEntry(const Name& name) const {
  const proto::RemovedEntry* entry = FindEntry(name.key);
  const auto key = keys_by_path_hash_.find(name.path_hash);
  if (key == keys_by_path_hash_.end()) return entry;
  const proto::RemovedEntry& path_entry = entries_.at(key->second).message;
  const bool is_later = entry == nullptr || (entry->version() < path_entry.version() &&
                                             !path_entry.permissions().empty());
  return is_later ? &path_entry : entry;
}

void RemovedEntries::RemovePath(const proto::RemovedEntry& message) {
  const auto key = keys_by_path_hash_.find(message.path_hash());
  if (key != keys_by_path_hash_.end() && key->second == GetKey(message))
    keys_by_path_hash_.erase(key);
}

void RemovedEntries::ImportEntry(const proto::RemovedEntry& message) {
  max_known_version_ = std::max(max_known_version_, message.version());
  const Key key = GetKey(message);
  const proto::RemovedEntry* known = FindEntry(key);
  if (known != nullptr && known->version() > message.version()) return;
  if (known != nullptr) RemovePath(*known);
  entries_[key] = {message, tick_};
  if (message.path_hash() != 0) {
    Key& latest_key = keys_by_path_hash_.try_emplace(message.path_hash(), key).first->second;
    if (entries_.at(latest_key).message.version() <= message.version()) latest_key = key;
  }
  imports_.emplace_back(tick_, key);
  ScheduleTick();
}

Task<Status> RemovedEntries::WaitForBudget(std::uint32_t uid) {
  const auto has_reserve = [&] {
    const auto size = published_sizes_.find(uid);
    return size == published_sizes_.end() || size->second < kUserReserveSize;
  };
  while (budget_ <= 0 && !has_reserve()) {
    environment_.counters.Increment("files.delayed_removals");
    co_await progress_.Wait();
  }
  co_return Status::kSuccess;
}

Task<Status> RemovedEntries::PublishEntry(proto::RemovedEntry message, records::RecordKey file) {
  environment_.counters.Increment("files.replicated_names");
  ImportEntry(message);
  entries_.at(GetKey(message)).is_own = true;
  intent_log::Intent intent{log_.AllocateId(intent_log::IntentKind::kRemovedName),
                            message.SerializeAsString(), kWindow};
  intent.id.version.sequence_number = SequenceNumber{++publication_count_};
  const std::int64_t size = std::ssize(intent.payload);
  publications_.push_back({intent.id, GetKey(message), file, size, tick_});
  published_sizes_[message.uid()] += size;
  logged_size_ += size + kIntentOverheadSize;
  budget_ -= size;
  max_version_ = std::max(max_version_, message.version());

  proto::FilesMessage request;
  *request.mutable_removed_entries()->add_entries() = message;
  // A member that does not answer this node can still be the client's next one.
  const auto send_entry = [&]() -> Task<Status> {
    co_await poll_.AskMembers([&](NodeId) { return request; }, std::nullopt, /*needs_lease=*/true);
    co_return Status::kSuccess;
  };
  std::vector<Task<Status>> tasks;
  tasks.push_back(LogEntry(std::move(intent), std::move(message)));
  tasks.push_back(send_entry());
  co_return (co_await RunConcurrently(environment_.scheduler, std::move(tasks))).front();
}

// A transient error of the cluster directory must not fail a request that concerns only a share.
// kDiskFull is not retried, because that would delay each deletion that can free the volume.
Task<Status> RemovedEntries::LogEntry(intent_log::Intent intent, proto::RemovedEntry message) {
  constexpr Duration kRetryTimeout = 5s;
  constexpr Duration kRetryDelay = 100ms;
  const Time deadline = environment_.scheduler.GetTime() + kRetryTimeout;
  // The other half is for the wildcards, and for the intents of deletions and renames.
  if (ToStatus(co_await log_.ReserveSpace(2 * logged_size_)) == Status::kDiskFull) {
    // Without a cancellation, a crash can only keep a restriction.
    if (message.permissions().empty()) co_return Status::kSuccess;
    environment_.counters.Increment("files.unlogged_names");
    intent.id = GetWildcardId(intent.id, message.uid());
    intent.payload = MakeWildcard(message.uid(), max_version_).SerializeAsString();
  }
  while (true) {
    const Status status = ToStatus(co_await log_.AppendIntent(intent));
    if (status == Status::kSuccess || status == Status::kDiskFull) co_return status;
    co_await SleepFor(environment_.scheduler, kRetryDelay);
    if (environment_.scheduler.GetTime() >= deadline) co_return Status::kUnexpectedIoError;
  }
}

Task<> RemovedEntries::RepeatPublication(Publication publication) {
  std::ignore = co_await PublishEntry(entries_.at(publication.key).message, publication.file);
}

// A member handles the request in a view that has this node, so it also sends its later entries.
Task<> RemovedEntries::FetchEntries() {
  proto::FilesMessage request;
  const auto fetch_entries = [&](bool includes_other_nodes) {
    request.mutable_fetch_removed_entries()->set_includes_other_nodes(includes_other_nodes);
    return poll_.AskMembers([&](NodeId) { return request; }, std::nullopt, /*needs_lease=*/true);
  };
  const MemberPoll::Outcome members = co_await fetch_entries(/*includes_other_nodes=*/false);
  for (const auto& [node, response] : members.responses)
    max_known_version_ = std::max(max_known_version_, response.max_removed_entry_version());
  has_member_versions_ = true;
  progress_.NotifyAll();
  // An evicted node has not answered, and its log cannot be read before its death. It has lost its
  // lease by now, so a member that has joined has the entry of each name that it has removed.
  while (!poll_.GetView().evicted.empty()) {
    const Generation generation = poll_.GetView().generation;
    const MemberPoll::Outcome outcome = co_await fetch_entries(/*includes_other_nodes=*/true);
    if (std::ranges::any_of(outcome.responses,
                            [](const auto& entry) { return entry.second.has_fetched_entries(); }))
      break;
    while (generation == poll_.GetView().generation) co_await progress_.Wait();
  }
  co_await log_.WaitForOrphans();
  is_fetched_ = true;
  progress_.NotifyAll();
}

Task<> RemovedEntries::WaitForFlag(const bool& flag) {
  while (!flag) co_await progress_.Wait();
}

void RemovedEntries::SendEntries(NodeId recipient, bool includes_other_nodes) {
  proto::FilesMessage message;
  std::size_t size = 0;
  const auto add_entry = [&](const proto::RemovedEntry& entry) {
    CountBulkStep();
    *message.mutable_removed_entries()->add_entries() = entry;
    size += entry.ByteSizeLong();
    if (size < kMaxMessageSize) return;
    poll_.SendMessage(recipient, std::exchange(message, {}));
    size = 0;
  };
  if (includes_other_nodes) {
    for (const auto& [key, entry] : entries_) add_entry(entry.message);
  } else {
    for (const Publication& publication : publications_)
      add_entry(entries_.at(publication.key).message);
  }
  if (size > 0) poll_.SendMessage(recipient, std::move(message));
}

void RemovedEntries::ScheduleTick() {
  if (timer_.IsPending() || (imports_.empty() && budget_ == kBurstSize)) return;
  timer_.Start(1s, [this] {
    if (has_lease_()) HandleTick();
    ScheduleTick();
  });
}

void RemovedEntries::HandleTick() {
  ++tick_;
  budget_ = std::min(budget_ + kBytesPerSecond, kBurstSize);
  progress_.NotifyAll();

  std::vector<Publication> renewals;
  std::ranges::copy_if(
      std::ranges::equal_range(publications_, tick_ - kRenewalTickCount, {}, &Publication::tick),
      std::back_inserter(renewals),
      [&](const Publication& publication) { return retained_files_.contains(publication.file); });
  for (Publication& publication : renewals) tasks_.Spawn(RepeatPublication(std::move(publication)));

  const Tick expired_tick = tick_ - kWindowTickCount - 1;
  for (; !publications_.empty() && publications_.front().tick <= expired_tick;
       publications_.pop_front()) {
    CountBulkStep();
    const Publication& publication = publications_.front();
    const std::uint32_t uid = std::get<std::uint32_t>(publication.key);
    log_.DiscardOwnIntent(publication.intent_id);
    log_.DiscardOwnIntent(GetWildcardId(publication.intent_id, uid));
    logged_size_ -= publication.size + kIntentOverheadSize;
    const auto size = published_sizes_.find(uid);
    size->second -= publication.size;
    if (size->second == 0) published_sizes_.erase(size);
  }
  for (; !imports_.empty() && imports_.front().first <= expired_tick; imports_.pop_front()) {
    CountBulkStep();
    const auto entry = entries_.find(imports_.front().second);
    if (entry == entries_.end() || entry->second.import_tick > expired_tick) continue;
    RemovePath(entry->second.message);
    entries_.erase(entry);
  }
}

}  // namespace godwit::files
