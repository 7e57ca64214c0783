#include "recovery/report.h"

#include <algorithm>
#include <span>

namespace godwit::recovery {
namespace {

using records::Decode;
using records::Encode;
using records::RecordKey;

// A file with more is sent in several items, so that no message is large.
constexpr std::size_t kMaxRangeCountPerItem = 16384;

void AddKey(const RecordKey& key, wire::KeyList& keys) {
  keys.add_inodes(key.inode);
  keys.add_file_system_ids(key.file_system_id);
  keys.add_name_hashes(key.name_hash);
}

RecordKey GetKey(const wire::KeyList& keys, int index) {
  return {keys.inodes(index), keys.file_system_ids(index), keys.name_hashes(index)};
}

}  // namespace

void ReportWriter::SendClaims(Generation generation) {
  const records::BucketMap& buckets = records_.GetBuckets();
  if (buckets.GetLastMoveGeneration() <= generation) return;
  // This loop reads only the hash tables for a retained key: its claims would be a cache miss.
  records_.GetClaims().VisitFiles([&](const RecordKey& key, const records::FileClaims& file) {
    if (buckets.GetMoveGeneration(key) <= generation) return;
    const NodeId master = buckets.GetMaster(key);
    if (master == self_) {
      records_.GetLocationMaster().MergeOwnClaims(file);
    } else if (records_.GetStore().Contains(key)) {
      AddKey(key, *AddItems(master, 1).mutable_retained_keys());
    } else {
      AddFile(master, file);
    }
  });
  for (const auto& [key, request] : records_.GetRangeRequests().ListWaiters()) {
    if (buckets.GetMoveGeneration(key) <= generation) continue;
    AddContents(buckets.GetMaster(key), key, {.waiters = {request}});
  }
  for (const auto& [origin, deletion] : records_.GetDeletionCopies().ListCopies()) {
    if (buckets.GetMoveGeneration(deletion.key) <= generation) continue;
    wire::DeletionCopy& copy = *AddItems(buckets.GetMaster(deletion.key), 1).add_deletion_copies();
    Encode(deletion.key, *copy.mutable_key());
    Encode(deletion.link, *copy.mutable_state());
    if (origin) copy.set_origin(ToInteger(*origin));
  }
}

void ReportWriter::SendBounds(const Bounds& bounds) {
  bounded_node_ = bounds.node;
  for (const RecordKey& key : bounds.keys) {
    AddKey(key, *AddItems(records_.GetBuckets().GetMaster(key), 1).mutable_bounded_keys());
  }
}

void ReportWriter::SendMarker(NodeId recipient) {
  wire::RecoveryMessage& message = chunks_[recipient].message;
  message.set_is_report_complete(true);
  if (bounded_node_) message.set_bounded_node(ToInteger(*bounded_node_));
  sender_(recipient, std::move(message));
}

wire::RecoveryMessage& ReportWriter::AddItems(NodeId recipient, std::size_t item_count) {
  Chunk& chunk = chunks_[recipient];
  if (chunk.item_count >= chunk_size_) sender_(recipient, std::exchange(chunk, {}).message);
  chunk.item_count += item_count;
  return chunk.message;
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
  if (master == self_) return records_.GetLocationMaster().MergeClaims(key, contents);
  const std::size_t entry_count =
      contents.opens.size() + contents.ranges.size() + contents.waiters.size();
  wire::FileClaims& claims = *AddItems(master, entry_count).add_claims();
  Encode(key, *claims.mutable_key());
  Encode(contents, *claims.mutable_contents());
}

void MergeReport(NodeId sender, const wire::RecoveryMessage& message,
                 records::RecordManager& records) {
  const auto is_current = [&](const RecordKey& key) {
    return records.GetBuckets().IsCurrent(key, Generation{message.generation()});
  };
  records::LocationMaster& master = records.GetLocationMaster();
  for (int index = 0; index < message.retained_keys().inodes_size(); ++index) {
    const RecordKey key = GetKey(message.retained_keys(), index);
    if (is_current(key)) master.AddUser(key, sender);
  }
  for (int index = 0; index < message.bounded_keys().inodes_size(); ++index) {
    const RecordKey key = GetKey(message.bounded_keys(), index);
    if (is_current(key)) master.AddBoundedKey(key);
  }
  for (const wire::FileClaims& claims : message.claims()) {
    const RecordKey key = Decode(claims.key());
    if (is_current(key)) master.MergeClaims(key, Decode(claims.contents()));
  }
  for (const wire::DeletionCopy& copy : message.deletion_copies()) {
    records::PendingDeletion deletion{Decode(copy.key()), Decode(copy.state())};
    if (!is_current(deletion.key)) continue;
    const auto origin = static_cast<NodeId>(copy.origin());
    if (copy.has_origin() &&
        records.GetBuckets().IsFromParticipant(origin, Generation{message.generation()})) {
      records.GetDeletionCopies().AddReportedCopy(origin, std::move(deletion));
    } else {
      records.AdoptDeletion(deletion);
    }
  }
}

}  // namespace godwit::recovery
