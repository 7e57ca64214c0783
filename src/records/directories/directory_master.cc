#include "records/directories/directory_master.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "records/directories/version_ids.h"

namespace godwit::names {
namespace {

bool IsSourceSole(const DirectoryRecord& record, NodeId sender,
                  const wire::Request::ReleaseClaim& release) {
  if (release.source_claim_id() == 0) return true;
  const auto users = record.users.find(release.source_key());
  return users != record.users.end() &&
         std::ranges::any_of(users->second.claims, [&](const ClaimState& claim) {
           return claim.origin == sender && claim.id == release.source_claim_id() && claim.is_sole;
         });
}

}  // namespace

DirectoryMaster::DirectoryMaster(Environment environment, Storage& storage,
                                 records::RecordManager& records,
                                 const recovery::Recovery& recovery, Outbox& outbox,
                                 ReportRelay& relay, std::size_t max_byte_count,
                                 PatternMatcher match_pattern)
    : environment_(environment),
      records_(records),
      buckets_(records.GetBuckets()),
      recovery_(recovery),
      outbox_(outbox),
      relay_(relay),
      store_(environment, storage, max_byte_count),
      queries_(environment, buckets_, store_, outbox, match_pattern),
      locks_(environment.counters, buckets_, records.GetBounds(), recovery, outbox,
             {[this](const records::RecordKey& key) {
                return CanAddClaim(key, /*recalls_holds=*/false);
              },
              std::bind_front(&DirectoryMaster::GrantLock, this)}) {}

void DirectoryMaster::HandleRequest(NodeId sender, const wire::Request& request) {
  const DirectoryId directory = DecodeDirectory(request.directory());
  // The sender repeats it once it has this node's bucket map.
  // That includes a dead node's, whose claims nothing would erase.
  if (!buckets_.IsInitialized() ||
      !buckets_.IsCurrent(directory.key, sender, records::Epoch{request.epoch()})) {
    return;
  }
  if (request.has_lock()) return locks_.AddRequest(directory.key, sender, request);
  if (request.has_unlock()) return ReleaseLock(directory, sender, request);
  // A node that still holds an inactive one absent relies on its bounds, which must not grow.
  if (request.has_claim() && !request.claim().is_restored() &&
      (!buckets_.IsActive(sender) ||
       !CanAddClaim(directory.key, request.claim().recalls_holds()))) {
    environment_.counters.Increment("names.deferred_claims");
    deferred_claims_.emplace_back(sender, request);
    return;
  }

  DirectoryRecord& record = PrepareRecord(directory);
  switch (request.body_case()) {
    case wire::Request::kLookUp:
    case wire::Request::kList:
      queries_.HandleQuery(record, sender, request);
      break;
    case wire::Request::kRefresh:
      queries_.PlanRefresh(record, sender, request);
      break;
    case wire::Request::kVerify:
      queries_.VerifyEntry(record, sender, request);
      break;
    case wire::Request::kStoreEntry:
      queries_.StoreEntry(record, sender, request);
      break;
    case wire::Request::kStoreNames:
      queries_.StoreNames(record, sender, request);
      if (request.id() != 0) outbox_.GetMessage(sender).add_replies()->set_id(request.id());
      break;
    case wire::Request::kClaim:
      AddClaim(record, sender, request);
      break;
    case wire::Request::kReleaseClaim:
      GODWIT_CHECK(ReleaseClaim(record, sender, request.key(), request.release_claim()),
                   "node {} released the unknown claim {}", sender,
                   request.release_claim().claim_id());
      break;
    case wire::Request::kReleaseHold:
      ReleaseHold(record, sender, request.key());
      break;
    case wire::Request::kRegisterLeases:
      RegisterLeases(record, sender, request);
      break;
    case wire::Request::kUnregisterLeases:
      record.lease_nodes.erase(sender);
      break;
    case wire::Request::kReportChange:
      BreakLeases(record, sender, request);
      break;
    case wire::Request::kLock:
    case wire::Request::kUnlock:
    case wire::Request::BODY_NOT_SET:
      break;
  }
  store_.MarkUsed(record);
}

DirectoryRecord& DirectoryMaster::PrepareRecord(const DirectoryId& directory) {
  DirectoryRecord* record = store_.FindRecord(directory.key);
  if (record == nullptr) {
    record = &store_.CreateRecord(directory);
    record->epoch = buckets_.GetEpoch();
    record->is_provisional = MayHaveUnknownUse(directory.key, DirectoryUse::kClaim);
  }
  // A scan of a provisional record can have overlapped a claim that this node did not know.
  if (record->is_provisional && !MayHaveUnknownUse(directory.key, DirectoryUse::kClaim)) {
    record->is_provisional = false;
    record->ClearEntries(store_.TakeStamp());
  }
  if (directory.birth_time != WallTime()) {
    const WallTime previous = std::exchange(record->id.birth_time, directory.birth_time);
    if (previous != WallTime() && previous != directory.birth_time) {
      record->ClearEntries(store_.TakeStamp());
    }
  }
  return *record;
}

const recovery::Takeover* DirectoryMaster::FindTakeover(const records::RecordKey& key) const {
  return recovery_.FindTakeover(std::max(buckets_.GetMoveEpoch(key), peer_loss_epoch_));
}

bool DirectoryMaster::MayHaveUnknownUse(const records::RecordKey& key, DirectoryUse use) const {
  const recovery::Takeover* takeover = FindTakeover(key);
  if (takeover == nullptr) return false;
  // Nodes of 0.4.0 add neither kind to the bounds.
  if (!takeover->IsServed() || !takeover->unbounded_nodes.empty() ||
      recovery_.FindTakeover(peer_loss_epoch_) != nullptr ||
      buckets_.GetView().cluster_version < cluster_log::kRelease05Version) {
    return true;
  }
  return std::ranges::any_of(takeover->awaited_nodes, [&](NodeId node) {
    return records_.GetBounds().FindScope(node, MakeUseKey(key, use)) != nullptr;
  });
}

void DirectoryMaster::AddBounds(const DirectoryRecord& record, bool has_moved) {
  if (!has_moved && !buckets_.HasAbsentNode()) return;
  absl::btree_set<std::pair<NodeId, DirectoryUse>> uses;
  for (const auto& [key, users] : record.users) {
    for (const ClaimState& claim : users.claims) uses.emplace(claim.origin, DirectoryUse::kClaim);
    for (const NodeId holder : users.holders) uses.emplace(holder, DirectoryUse::kHold);
  }
  for (const auto& [node, use] : uses) {
    if (has_moved || !buckets_.IsPresent(node))
      records_.GetBounds().AddScope(node, MakeUseKey(record.id.key, use), MakeUseScope());
  }
}

// A stale path needs only its holder. A stale answer needs two outdated nodes: the previous master,
// and one that asks it or is its witness. A witness needs no lease, but has contributed to the
// bounds of a takeover that is served.
bool DirectoryMaster::CanAddClaim(const records::RecordKey& key, bool recalls_holds) const {
  const recovery::Takeover* takeover = FindTakeover(key);
  if (takeover == nullptr) return true;
  const auto lease_count = std::ranges::count_if(
      takeover->awaited_nodes, [this](NodeId node) { return !buckets_.HasLeaseEnded(node); });
  const bool may_miss_holder = recalls_holds && MayHaveUnknownUse(key, DirectoryUse::kHold);
  return lease_count == 0 || (lease_count == 1 && !may_miss_holder &&
                              (takeover->awaited_nodes.size() == 1 || takeover->IsServed()));
}

void DirectoryMaster::AddClaim(DirectoryRecord& record, NodeId sender,
                               const wire::Request& request) {
  const wire::Request::Claim& message = request.claim();
  const std::string& key = request.key();
  ClaimState claim{.origin = sender,
                   .id = request.id(),
                   .spellings = {message.spellings().begin(), message.spellings().end()},
                   .recalls_holds = message.recalls_holds(),
                   .is_granted = message.is_restored()};
  const std::uint64_t stamp = store_.TakeStamp();
  const EntryTable::Candidate* candidate = record.entries.FindCandidate(key);
  if (candidate != nullptr && candidate->spellings == claim.spellings) {
    queries_.CopyValue(record, *candidate, Duration::max(), /*needs_permissions=*/true, stamp,
                       claim.previous_entry);
  }
  record.AddClaim(key, std::move(claim), stamp);

  if (message.recalls_holds()) {
    for (const NodeId holder : record.users[key].holders) {
      environment_.counters.Increment("names.recalls");
      wire::Recall& recall = *outbox_.GetMessage(holder).add_recalls();
      *recall.mutable_directory() = request.directory();
      recall.set_key(key);
    }
  }
  GrantClaims(record, key);
}

bool DirectoryMaster::ReleaseClaim(DirectoryRecord& record, NodeId sender, const std::string& key,
                                   const wire::Request::ReleaseClaim& release) {
  if (!record.IsClaimed(key)) return false;
  std::vector<ClaimState>& claims = record.users[key].claims;
  const auto position = std::ranges::find_if(claims, [&](const ClaimState& claim) {
    return claim.origin == sender && claim.id == release.claim_id();
  });
  if (position == claims.end()) return false;
  const ClaimState claim = std::move(*position);
  claims.erase(position);

  const std::uint64_t stamp = store_.TakeStamp();
  record.InvalidateEntry(key, claim, stamp);
  if (claim.is_sole && release.has_outcome()) {
    const wire::Entry& outcome = release.outcome();
    Spellings spellings(outcome.spellings().begin(), outcome.spellings().end());
    for (const std::string& other : record.entries.FindCandidate(key)->spellings) {
      if (std::ranges::count(claim.spellings, other) == 0) AddSpelling(spellings, other);
    }
    const bool has_value =
        outcome.has_value() && spellings.size() == 1 && IsSourceSole(record, sender, release);
    record.entries.SetSpellings(key, std::move(spellings), sender);
    if (has_value) {
      record.entries.SetValue(key, outcome.value(), stamp - std::min(stamp, outcome.value().age()),
                              sender);
    }
  }
  GrantClaims(record, key);
  return true;
}

void DirectoryMaster::GrantLock(NodeId origin, const wire::Request& request) {
  DirectoryRecord& record = PrepareRecord(DecodeDirectory(request.directory()));
  for (int index = 0; index < request.lock().items_size(); ++index) {
    const wire::Request::Lock::Item& item = request.lock().items(index);
    const std::uint64_t id = request.id() + static_cast<std::uint64_t>(index);
    if (item.spellings().empty()) {
      wire::Reply& reply = *outbox_.GetMessage(origin).add_replies();
      reply.set_id(id);
      reply.set_may_be_deleted(MayBeDeleted(record.id.key));
      continue;
    }
    wire::Reply& reply = queries_.DescribeLockedEntry(record, origin, request, index);
    if (!item.is_exclusive()) continue;
    reply.set_has_leases(!record.lease_nodes.empty());
    ClaimState claim{.origin = origin,
                     .id = id,
                     .spellings = {item.spellings().begin(), item.spellings().end()},
                     .is_granted = true,
                     .knows_leases = reply.has_leases()};
    for (const wire::Entry& entry : reply.entries()) {
      for (const std::string& spelling : entry.spellings()) AddSpelling(claim.spellings, spelling);
    }
    record.AddClaim(item.key(), std::move(claim), reply.stamp());
  }
  store_.MarkUsed(record);
}

void DirectoryMaster::ReleaseLock(const DirectoryId& directory, NodeId sender,
                                  const wire::Request& request) {
  DirectoryRecord* record = store_.FindRecord(directory.key);
  if (request.unlock().is_cancel() && record != nullptr) {
    wire::Request::ReleaseClaim release;
    release.set_claim_id(request.unlock().lock_id());
    if (ReleaseClaim(*record, sender, request.key(), release)) store_.MarkUsed(*record);
  }
  locks_.RemoveLock(directory.key, request.key(), {sender, request.unlock().lock_id()});
}

// The record of the directory's own opens has the same key, and so the same location master.
bool DirectoryMaster::MayBeDeleted(const records::RecordKey& key) const {
  const records::LocationMaster& master = records_.GetLocationMaster();
  if (master.FindUser(key) || master.HasBound(key)) return true;
  const records::Record* record = records_.GetStore().Find(key);
  return record != nullptr && std::ranges::any_of(record->table.GetOpens().GetLinkStates(),
                                                  &locking::LinkState::is_delete_pending);
}

// Every change that overlaps a registration is reported, and an absent node's report can be late.
void DirectoryMaster::RegisterLeases(DirectoryRecord& record, NodeId sender,
                                     const wire::Request& request) {
  wire::Reply& reply = *outbox_.GetMessage(sender).add_replies();
  reply.set_id(request.id());
  const auto has_unreported_claim = [](const auto& name) {
    return std::ranges::any_of(name.second.claims, [](const ClaimState& claim) {
      return claim.is_granted && !claim.knows_leases && !claim.spellings.empty();
    });
  };
  if (!buckets_.HasSamePresence(sender, records::Epoch{request.epoch()}) ||
      buckets_.HasAbsentNode() || record.is_provisional ||
      std::ranges::any_of(record.users, has_unreported_claim)) {
    return;
  }
  if (record.lease_nodes.empty()) record.lease_version = LeaseVersion{store_.TakeStamp()};
  record.lease_nodes.insert(sender);
  reply.set_lease_version(ToInteger(record.lease_version));
}

void DirectoryMaster::BreakLeases(DirectoryRecord& record, NodeId sender,
                                  const wire::Request& request) {
  record.lease_version = LeaseVersion{store_.TakeStamp()};
  for (const NodeId node : record.lease_nodes) {
    wire::LeaseBreak message;
    *message.mutable_directory() = request.directory();
    message.set_version(ToInteger(record.lease_version));
    message.set_spared_lease(request.report_change().spared_lease());
    message.set_is_applied(node == sender && request.report_change().is_applied());
    relay_.SendBreak(node, std::move(message));
  }
}

void DirectoryMaster::ReleaseHold(DirectoryRecord& record, NodeId sender, const std::string& key) {
  record.users[key].holders.erase(sender);
  GrantClaims(record, key);
}

void DirectoryMaster::GrantClaims(DirectoryRecord& record, const std::string& key) {
  const auto name = record.users.find(key);
  NameUsers& users = name->second;
  for (ClaimState& claim : users.claims) {
    if (claim.is_granted || (claim.recalls_holds && !users.holders.empty())) continue;
    claim.is_granted = true;
    wire::Reply& reply = *outbox_.GetMessage(claim.origin).add_replies();
    reply.set_id(claim.id);
    claim.knows_leases = !record.lease_nodes.empty();
    reply.set_has_leases(claim.knows_leases);
    if (claim.previous_entry.has_value()) *reply.add_entries() = std::move(claim.previous_entry);
  }
  if (users.claims.empty() && users.holders.empty()) record.users.erase(name);
}

void DirectoryMaster::HandleBucketChange(std::span<const NodeId> dead_nodes) {
  const std::vector<Member> previous_members =
      std::exchange(members_, {buckets_.GetMembers().begin(), buckets_.GetMembers().end()});
  const bool has_lost_peers = !std::ranges::includes(members_, previous_members) &&
                              std::ranges::none_of(buckets_.GetMasters(), [this](NodeId node) {
                                return node != environment_.self.id && buckets_.IsActive(node);
                              });
  // The removed nodes can have taken this node's buckets over before, and no member is left to tell
  // it. So all of them count as moved.
  if (has_lost_peers) peer_loss_epoch_ = buckets_.GetLastMoveEpoch();
  for (const NodeId node : dead_nodes) {
    queries_.DistrustValues(node);
    outbox_.DiscardMessage(node);
    std::erase_if(deferred_claims_, [node](const auto& claim) { return claim.sender == node; });
  }
  std::vector<NodeId> stopped_nodes = buckets_.GetParticipants();
  std::erase_if(stopped_nodes, [this](NodeId node) { return !buckets_.HasLeaseEnded(node); });

  for (const records::RecordKey& key : store_.ListKeys()) {
    DirectoryRecord* record = store_.FindRecord(key);
    if (record == nullptr) continue;
    const bool has_moved = !buckets_.IsCurrent(key, record->epoch);
    AddBounds(*record, has_moved);
    if (has_moved) {
      store_.EraseRecord(*record);
      continue;
    }
    // Each node then ends its leases.
    if (buckets_.GetLastMoveEpoch() == buckets_.GetEpoch()) record->lease_nodes.clear();
    if (has_lost_peers) {
      record->is_provisional = true;
      record->ClearEntries(store_.TakeStamp());
    }
    for (const NodeId node : dead_nodes) EraseNode(*record, node, /*is_dead=*/true);
    for (const NodeId node : stopped_nodes) EraseNode(*record, node, /*is_dead=*/false);
    if (!record->is_linked()) store_.MarkUsed(*record);
  }
  locks_.HandleBucketChange(dead_nodes);
}

// A node's holds end with its lease, but its claims only with its storage calls.
void DirectoryMaster::EraseNode(DirectoryRecord& record, NodeId node, bool is_dead) {
  for (auto name = record.users.begin(); name != record.users.end();) {
    auto& [key, users] = *name++;
    users.holders.erase(node);
    std::erase_if(users.claims, [&](const ClaimState& claim) {
      if (!is_dead || claim.origin != node) return false;
      record.InvalidateEntry(key, claim, store_.TakeStamp());
      return true;
    });
    GrantClaims(record, key);
  }
  if (!is_dead) return;
  if (record.entries.HasAbsenceFrom(node)) record.ClearEntries(store_.TakeStamp());
  std::erase_if(record.scan.waiters, [node](const auto& waiter) { return waiter.sender == node; });
  if (record.scan.deadline != Time::min()) queries_.RestartScan(record);
}

void DirectoryMaster::ResumeRequests() {
  for (const DeferredRequest& claim : std::exchange(deferred_claims_, {})) {
    HandleRequest(claim.sender, claim.request);
  }
  locks_.GrantAllWaiters();
}

void DirectoryMaster::DiscardVolume(std::uint32_t file_system_id) {
  for (const records::RecordKey& key : store_.ListKeys()) {
    if (!IsVolumeOrVersion(key.file_system_id, file_system_id)) continue;
    store_.FindRecord(key)->ClearEntries(store_.TakeStamp());
  }
}

}  // namespace godwit::names
