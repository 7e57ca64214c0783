#include "records/directories/directory_master.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::names {

void DirectoryMaster::HandleRequest(NodeId sender, const wire::Request& request) {
  const DirectoryId directory = DecodeDirectory(request.directory());
  // The sender repeats it once it has this node's bucket map.
  // That includes a dead node's, whose claims nothing would erase.
  if (!buckets_.IsInitialized() ||
      !buckets_.IsCurrent(directory.key, sender, records::Epoch{request.epoch()})) {
    return;
  }
  if (request.has_claim() && !CanAddClaim(directory.key, request.claim())) {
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
      ReleaseClaim(record, sender, request);
      break;
    case wire::Request::kReleaseHold:
      ReleaseHold(record, sender, request.key());
      break;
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
    record->is_provisional = takeovers_.IsProvisional(directory.key);
  }
  // A scan of a provisional record can have overlapped a claim that this node did not know.
  if (record->is_provisional && !takeovers_.IsProvisional(directory.key)) {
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

// A stale answer needs two outdated nodes: the previous master, and one that asks it or confirms
// its epoch. A stale path needs only its holder.
bool DirectoryMaster::CanAddClaim(const records::RecordKey& key,
                                  const wire::Request::Claim& claim) const {
  return claim.is_restored() ||
         takeovers_.CountOutdatedNodes(key) <= (claim.recalls_holds() ? 0 : 1);
}

void DirectoryMaster::AddClaim(DirectoryRecord& record, NodeId sender,
                               const wire::Request& request) {
  const wire::Request::Claim& message = request.claim();
  const std::string& key = request.key();
  NameUsers& users = record.users[key];
  for (ClaimState& other : users.claims) other.is_sole = false;
  ClaimState claim{.origin = sender,
                   .id = request.id(),
                   .spelling = message.spelling(),
                   .recalls_holds = message.recalls_holds(),
                   .is_granted = message.is_restored(),
                   .is_sole = users.claims.empty() && !record.is_provisional};

  const std::uint64_t stamp = store_.TakeStamp();
  const EntryTable::Candidate* candidate = record.entries.FindCandidate(key);
  if (candidate != nullptr && candidate->spellings.front() == claim.spelling) {
    queries_.CopyValue(record, key, Duration::max(), /*needs_permissions=*/true, stamp,
                       claim.previous_entry);
  }
  record.entries.InvalidateEntry(key, claim.spelling, stamp);
  users.claims.push_back(std::move(claim));

  if (message.recalls_holds()) {
    absl::erase_if(users.holders,
                   [this](NodeId node) { return !takeovers_.CanAnswerClients(node); });
    for (const NodeId holder : users.holders) {
      environment_.counters.Increment("names.recalls");
      wire::Recall& recall = *outbox_.GetMessage(holder).add_recalls();
      *recall.mutable_directory() = request.directory();
      recall.set_key(key);
    }
  }
  GrantClaims(record, key);
}

void DirectoryMaster::ReleaseClaim(DirectoryRecord& record, NodeId sender,
                                   const wire::Request& request) {
  const wire::Request::ReleaseClaim& release = request.release_claim();
  const std::string& key = request.key();
  std::vector<ClaimState>& claims = record.users[key].claims;
  const auto position = std::ranges::find_if(claims, [&](const ClaimState& claim) {
    return claim.origin == sender && claim.id == release.claim_id();
  });
  GODWIT_CHECK(position != claims.end(), "node {} released the unknown claim {}", sender,
               release.claim_id());
  const ClaimState claim = std::move(*position);
  claims.erase(position);

  EntryTable& entries = record.entries;
  const std::uint64_t stamp = store_.TakeStamp();
  entries.InvalidateEntry(key, claim.spelling, stamp);
  if (claim.is_sole && entries.FindCandidate(key)->spellings.size() == 1) {
    if (release.has_value()) {
      entries.SetValue(key, release.value(), stamp - std::min(stamp, release.value().age()),
                       sender);
    } else if (release.is_absent()) {
      entries.SetSpellings(key, {}, sender);
    }
  }
  GrantClaims(record, key);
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
    if (claim.previous_entry.has_value()) *reply.add_entries() = std::move(claim.previous_entry);
  }
  if (users.claims.empty() && users.holders.empty()) record.users.erase(name);
}

void DirectoryMaster::HandleMarker(NodeId sender, records::Epoch epoch) {
  takeovers_.HandleMarker(sender, epoch);
  ResumeClaims();
}

void DirectoryMaster::HandleView(const cluster_log::View& view) {
  const std::uint64_t peer_loss_count = GetPeerLossCount();
  const std::vector<NodeId> dead_nodes = takeovers_.HandleView(view);
  if (GetPeerLossCount() != peer_loss_count) {
    for (const records::RecordKey& key : store_.ListKeys()) {
      DirectoryRecord& record = *store_.FindRecord(key);
      record.is_provisional = true;
      record.ClearEntries(store_.TakeStamp());
    }
  }
  std::vector<NodeId> stopped_nodes = dead_nodes;
  for (const Member member : view.evicted) {
    if (!takeovers_.CanAnswerClients(member.id)) stopped_nodes.push_back(member.id);
  }
  for (const NodeId node : dead_nodes) {
    queries_.DistrustValues(node);
    outbox_.DiscardMessage(node);
    std::erase_if(deferred_claims_, [node](const auto& claim) { return claim.sender == node; });
  }
  if (stopped_nodes.empty()) return;
  for (const records::RecordKey& key : store_.ListKeys()) {
    DirectoryRecord* record = store_.FindRecord(key);
    if (record == nullptr) continue;
    for (const NodeId node : stopped_nodes) {
      EraseNode(*record, node, std::ranges::count(dead_nodes, node) != 0);
    }
    if (!record->is_linked()) store_.MarkUsed(*record);
  }
}

// A node's holds end with its lease, but its claims only with its storage calls.
void DirectoryMaster::EraseNode(DirectoryRecord& record, NodeId node, bool is_dead) {
  for (auto name = record.users.begin(); name != record.users.end();) {
    auto& [key, users] = *name++;
    users.holders.erase(node);
    std::erase_if(users.claims, [&](const ClaimState& claim) {
      if (!is_dead || claim.origin != node) return false;
      record.entries.InvalidateEntry(key, claim.spelling, store_.TakeStamp());
      return true;
    });
    GrantClaims(record, key);
  }
  if (!is_dead) return;
  if (record.entries.HasAbsenceFrom(node)) record.ClearEntries(store_.TakeStamp());
  std::erase_if(record.scan.waiters, [node](const auto& waiter) { return waiter.sender == node; });
  if (record.scan.deadline != Time::min()) queries_.RestartScan(record);
}

void DirectoryMaster::HandleBucketChange() {
  const std::vector<NodeId> nodes = takeovers_.HandleBucketChange();
  for (const NodeId node : nodes) {
    outbox_.GetMessage(node).set_takeover(ToInteger(buckets_.GetEpoch()));
  }
  if (!nodes.empty()) {
    for (const records::RecordKey& key : store_.ListKeys()) {
      DirectoryRecord& record = *store_.FindRecord(key);
      if (!buckets_.IsCurrent(key, record.epoch)) store_.EraseRecord(record);
    }
  }
  ResumeClaims();
}

void DirectoryMaster::ResumeClaims() {
  for (const DeferredRequest& claim : std::exchange(deferred_claims_, {})) {
    HandleRequest(claim.sender, claim.request);
  }
}

void DirectoryMaster::DiscardVolume(std::uint32_t file_system_id) {
  for (const records::RecordKey& key : store_.ListKeys()) {
    if (key.file_system_id != file_system_id) continue;
    store_.FindRecord(key)->ClearEntries(store_.TakeStamp());
  }
}

}  // namespace godwit::names
