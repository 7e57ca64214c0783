#include "records/recovery/report.h"

#include <algorithm>
#include <span>

#include "base/progress.h"
#include "records/protocol/operation_scope.h"

namespace godwit::recovery {
namespace {

using records::BoundTable;
using records::Decode;
using records::Encode;
using records::RecordKey;

// A file with more is sent in several items, so that no message is large.
constexpr std::size_t kMaxRangeCountPerItem = 16384;
// A guard's backup is as large as this many claims.
constexpr std::size_t kGuardItemCount = 16;

void EncodeContribution(const BoundTable::Contribution& contribution,
                        wire::Bounds::Contribution& message) {
  message.set_needs_eviction(contribution.needs_eviction);
  if (!contribution.holders) return;
  wire::Bounds::Holders& holders = *message.mutable_holders();
  for (const Incarnation holder : *contribution.holders)
    holders.add_incarnations(ToInteger(holder));
}

BoundTable::Contribution DecodeContribution(const wire::Bounds::Contribution& message) {
  BoundTable::Contribution contribution{.needs_eviction = message.needs_eviction()};
  if (!message.has_holders()) return contribution;
  contribution.holders.emplace();
  for (const std::uint64_t holder : message.holders().incarnations()) {
    contribution.holders->insert(Incarnation{holder});
  }
  return contribution;
}

void MergeBounds(NodeId sender, Generation generation, const wire::Bounds& message,
                 records::RecordManager& records) {
  const auto node = static_cast<NodeId>(message.node());
  const records::BucketMap& buckets = records.GetBuckets();
  if (!buckets.IsFromParticipant(node, generation) ||
      buckets.GetPresence().GetCounter(node) != message.counter()) {
    return;
  }
  for (const records::wire::KeyScope& item : message.scopes()) {
    records.GetBounds().AddScope(node, records::DecodeKey(item), records::DecodeScope(item));
  }
  if (!message.has_contribution()) return;
  records.GetBounds().AddContribution(node, sender, DecodeContribution(message.contribution()));
}

void MergeMovingHandle(Generation generation, const wire::MovingHandle& item,
                       records::RecordManager& records) {
  const RecordKey key = Decode(item.key());
  const locking::EntryId id{item.id()};
  const auto destination = static_cast<NodeId>(item.destination());
  records::YieldedClaims& claims = records.GetLocationMaster().GetYieldedClaims(key);
  if (item.has_destination()) claims.AddYieldedHandle(key, id, destination);
  if (!item.has_destination() || !records.GetBuckets().IsFromParticipant(destination, generation)) {
    claims.AddVoidHandle(id);
  }
}

}  // namespace

void ReportWriter::SendClaims(records::Epoch epoch) {
  const records::BucketMap& buckets = records_.GetBuckets();
  if (buckets.GetLastMoveEpoch() <= epoch) return;
  records_.GetOrphanGuards().ReportCopies(epoch, [&](const RecordKey& key, const auto& guard) {
    Encode(key, guard, records_.GetEnvironment(),
           *AddItems(buckets.GetMaster(key), kGuardItemCount + guard.locks.size())
                .add_orphan_guards());
  });
  const auto report_file = [&](const RecordKey& key, const records::FileClaims& file) {
    CountBulkStep();
    const NodeId master = buckets.GetMaster(key);
    if (file.HasTransfer()) AddMovingHandles(master, file);
    if (master == self_) {
      records_.GetLocationMaster().MergeOwnClaims(file);
    } else if (records_.GetStore().Contains(key)) {
      locking::Scope scope = file.GetScope();  // The record is implied, and will get the same.
      records::WidenScope(scope);
      Encode(key, scope, *AddItems(master, 1).add_retained_records());
    } else {
      AddFile(master, file);
    }
  };
  const auto has_moved = [&](const RecordKey& key) { return !buckets.IsCurrent(key, epoch); };
  records_.GetClaims().VisitFiles(report_file, has_moved);
  for (const auto& [key, request] : records_.GetRangeRequests().ListWaiters()) {
    if (buckets.IsCurrent(key, epoch)) continue;
    if (buckets.GetMaster(key) == self_) {
      records_.GetLocationMaster().MergeOwnWaiter(key, request);
    } else {
      AddContents(buckets.GetMaster(key), key, {.waiters = {request}});
    }
  }
}

void ReportWriter::SendBounds() {
  const records::BucketMap& buckets = records_.GetBuckets();
  BoundTable& bounds = records_.GetBounds();
  for (const NodeId node : buckets.GetParticipants()) {
    if (buckets.IsPresent(node)) continue;
    for (const NodeId master : buckets.GetMasters()) {
      const auto contribution = bounds.PrepareContribution(node, master);
      if (!contribution || master == self_) continue;
      for (const auto& [key, scope] : bounds.GetScopes(node)) {
        Encode(key, scope, *AddBoundsItem(master, node).add_scopes());
      }
      EncodeContribution(*contribution, *AddBoundsItem(master, node).mutable_contribution());
    }
  }
}

void ReportWriter::SendMarker(NodeId recipient) {
  wire::RecoveryMessage& message = chunks_[recipient].message;
  message.set_is_report_complete(true);
  sender_(recipient, std::move(message));
}

wire::RecoveryMessage& ReportWriter::AddItems(NodeId recipient, std::size_t item_count) {
  Chunk& chunk = chunks_[recipient];
  if (chunk.item_count >= chunk_size_) sender_(recipient, std::exchange(chunk, {}).message);
  chunk.item_count += item_count;
  return chunk.message;
}

wire::Bounds& ReportWriter::AddBoundsItem(NodeId recipient, NodeId absent_node) {
  auto& items = *AddItems(recipient, 1).mutable_bounds();
  if (items.empty() || items.rbegin()->node() != ToInteger(absent_node)) {
    wire::Bounds& item = *items.Add();
    item.set_node(ToInteger(absent_node));
    item.set_counter(records_.GetBuckets().GetPresence().GetCounter(absent_node));
  }
  return *items.rbegin();
}

void ReportWriter::AddMovingHandles(NodeId master, const records::FileClaims& file) {
  for (const records::HandleClaim& handle : file.handles) {
    if (!handle.transfer || !handle.is_open_granted) continue;
    const std::optional<NodeId> destination = handle.transfer->destination;
    wire::MovingHandle& item = *AddItems(master, 1).add_moving_handles();
    Encode(file.key, *item.mutable_key());
    item.set_id(ToInteger(destination ? handle.open.id : handle.transfer->previous_id));
    if (destination) item.set_destination(ToInteger(*destination));
  }
  // This node's own claims take no message, so they would overtake these items.
  if (master == self_) sender_(master, std::exchange(chunks_[master], {}).message);
}

void ReportWriter::AddFile(NodeId master, const records::FileClaims& file) {
  file.ExportContents(exported_claims_);
  const std::vector<locking::RangeEntry> ranges = std::exchange(exported_claims_.ranges, {});
  if (!exported_claims_.opens.empty()) AddContents(master, file.key, exported_claims_);
  for (std::span unsent(ranges); !unsent.empty();) {
    const std::span item = unsent.first(std::min(unsent.size(), kMaxRangeCountPerItem));
    AddContents(master, file.key, {.ranges = {item.begin(), item.end()}});
    unsent = unsent.subspan(item.size());
  }
}

void ReportWriter::AddContents(NodeId master, const RecordKey& key,
                               const locking::TableContents& contents) {
  const std::size_t entry_count =
      contents.opens.size() + contents.ranges.size() + contents.waiters.size();
  wire::FileClaims& claims = *AddItems(master, entry_count).add_claims();
  Encode(key, *claims.mutable_key());
  Encode(contents, *claims.mutable_contents());
}

void MergeReport(NodeId sender, const wire::RecoveryMessage& message,
                 records::RecordManager& records) {
  const auto is_current = [&](const RecordKey& key) {
    return records.GetBuckets().IsCurrent(key, sender, records::Epoch{message.epoch()});
  };
  const Generation generation{message.generation()};
  records::LocationMaster& master = records.GetLocationMaster();
  for (const records::wire::KeyScope& item : message.retained_records()) {
    const RecordKey key = records::DecodeKey(item);
    if (is_current(key)) master.AddUser(key, sender, records::DecodeScope(item));
  }
  for (const wire::MovingHandle& item : message.moving_handles()) {
    if (is_current(Decode(item.key()))) MergeMovingHandle(generation, item, records);
  }
  for (const wire::FileClaims& claims : message.claims()) {
    const RecordKey key = Decode(claims.key());
    if (is_current(key)) master.MergeClaims(key, Decode(claims.contents()));
  }
  for (const records::wire::OrphanGuard& item : message.orphan_guards()) {
    const RecordKey key = Decode(item.key());
    if (is_current(key))
      records.GetOrphanGuards().MergeGuard(sender, key, Decode(item, records.GetEnvironment()));
  }
  for (const wire::Bounds& bounds : message.bounds()) {
    MergeBounds(sender, generation, bounds, records);
  }
}

}  // namespace godwit::recovery
