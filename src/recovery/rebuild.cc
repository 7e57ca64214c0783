#include "recovery/rebuild.h"

#include <algorithm>
#include <tuple>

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

void AddAssignment(const RecordKey& key, NodeId data_master, wire::Assignments& assignments) {
  AddKey(key, *assignments.mutable_keys());
  assignments.add_data_masters(ToInteger(data_master));
}

template <typename Visitor>
void VisitAssignments(const wire::Assignments& assignments, const Visitor& visitor) {
  for (int index = 0; index < assignments.data_masters_size(); ++index) {
    visitor(GetKey(assignments.keys(), index),
            static_cast<NodeId>(assignments.data_masters(index)));
  }
}

}  // namespace

wire::Waiter EncodeWaiter(const records::WaiterClaim& claim) {
  wire::Waiter waiter;
  Encode(claim.key, *waiter.mutable_key());
  Encode(claim.request, *waiter.mutable_request());
  Encode(claim.position, *waiter.mutable_position());
  return waiter;
}

records::WaiterClaim DecodeWaiter(const wire::Waiter& waiter) {
  return {.key = Decode(waiter.key()),
          .position = Decode(waiter.position()),
          .request = Decode(waiter.request())};
}

void Rebuild::HandleItems(NodeId sender, const wire::RecoveryMessage& message) {
  for (int index = 0; index < message.retained_keys().inodes_size(); ++index)
    locator_.GetDirectory().Restore(GetKey(message.retained_keys(), index), sender);
  if (message.has_report()) HandleReport(sender, message.report());
  VisitAssignments(message.directory_entries(), [&](const RecordKey& key, NodeId data_master) {
    locator_.GetDirectory().Restore(key, data_master);
  });
  VisitAssignments(message.assignments(), [&](const RecordKey& key, NodeId data_master) {
    HandleAssignment(key, data_master);
  });
  for (const wire::FileClaims& claims : message.claims())
    MergeClaims(Decode(claims.key()), Decode(claims.contents()));
  for (const auto& notice : message.link_notices())
    records_.GetLinkPropagator().StoreNotice(notice);
  for (const wire::Waiter& waiter : message.waiters()) AddWaiter(DecodeWaiter(waiter));
}

void Rebuild::SendReports() {
  if (central_selector_) store_.Clear();
  // These loops read only the hash tables for a retained key: its claims would be a cache miss.
  store_.RetainClaimedKeys([&](const RecordKey& key) {
    AddKey(key, *exchange_.AddItems(locator_.GetLocationMaster(key)).mutable_retained_keys());
  });
  records_.GetClaims().VisitFiles([&](const RecordKey& key, const records::FileClaims& file) {
    if (store_.Contains(key)) return;
    const NodeId selector =
        central_selector_ ? *central_selector_ : locator_.GetLocationMaster(key);
    wire::Report& report = *exchange_.AddItems(selector).mutable_report();
    AddKey(key, *report.mutable_keys());
    report.add_generations(ToInteger(file.highest_version.generation));
    report.add_sequence_numbers(ToInteger(file.highest_version.sequence_number));
  });
}

void Rebuild::HandleReport(NodeId claimant, const wire::Report& report) {
  std::vector<std::uint32_t>& indexes = reported_indexes_[claimant];
  for (int index = 0; index < report.generations_size(); ++index) {
    const Candidate candidate{
        GetKey(report.keys(), index),
        {Generation{report.generations(index)}, SequenceNumber{report.sequence_numbers(index)}},
        claimant};
    const auto [entry, is_new] =
        candidate_indexes_.try_emplace(candidate.key, best_candidates_.size());
    indexes.push_back(entry->second);
    if (is_new) {
      best_candidates_.push_back(candidate);
    } else if (best_candidates_[entry->second].version < candidate.version) {
      best_candidates_[entry->second] = candidate;
    }
  }
}

void Rebuild::SendAssignments() {
  for (Candidate& candidate : best_candidates_) {
    if (const records::Location* retained = locator_.GetDirectory().Find(candidate.key))
      candidate.node = retained->data_master;
  }
  for (const auto& [claimant, indexes] : reported_indexes_) {
    for (const std::uint32_t index : indexes) {
      const auto& [key, version, data_master] = best_candidates_[index];
      AddAssignment(key, data_master, *exchange_.AddItems(claimant).mutable_assignments());
      if (data_master != claimant) continue;
      if (const NodeId location_master = locator_.GetLocationMaster(key);
          location_master == self_) {
        locator_.GetDirectory().Restore(key, data_master);
      } else {
        AddAssignment(key, data_master,
                      *exchange_.AddItems(location_master).mutable_directory_entries());
      }
    }
  }
}

void Rebuild::HandleAssignment(const RecordKey& key, NodeId data_master) {
  if (data_master == self_) {
    store_.AddImplied(key);
    return;
  }
  const records::FileClaims* file = records_.GetClaims().Find(key);
  if (file == nullptr) return;  // Released since its report.
  remote_data_masters_.emplace(key, data_master);
  locator_.GetCache().Store(key, data_master);
  file->ExportContents(exported_claims_);
  const std::vector<locking::RangeEntry> ranges = std::exchange(exported_claims_.ranges, {});
  std::span unsent_ranges(ranges);
  do {
    const auto chunk = unsent_ranges.first(std::min(unsent_ranges.size(), kMaxRangeCountPerItem));
    wire::FileClaims& claims =
        *exchange_.AddItems(data_master, exported_claims_.opens.size() + chunk.size()).add_claims();
    Encode(key, *claims.mutable_key());
    Encode(exported_claims_, *claims.mutable_contents());
    if (!chunk.empty()) Encode(chunk, *claims.mutable_contents()->mutable_ranges());
    exported_claims_.opens.clear();
    exported_claims_.links.clear();
    unsent_ranges = unsent_ranges.subspan(chunk.size());
  } while (!unsent_ranges.empty());
}

// Another node's claims can arrive before this node's own assignment.
void Rebuild::MergeClaims(const RecordKey& key, const locking::TableContents& contents) {
  store_.AddImplied(key);
  locking::LockTable& table = store_.Find(key)->table;
  table.ImportContents(contents);
  if (!table.GetOpens().GetLinkStates().empty()) keys_with_links_.insert(key);
}

NodeId Rebuild::GetDataMaster(const RecordKey& key) const {
  const auto remote = remote_data_masters_.find(key);
  return remote == remote_data_masters_.end() ? self_ : remote->second;
}

void Rebuild::SendWaitersAndLinks(records::RangeRequests::LateWaiterHandler late_waiter_handler) {
  for (const records::WaiterClaim& claim :
       records_.GetRangeRequests().SealWaiters(std::move(late_waiter_handler))) {
    *exchange_.AddItems(GetDataMaster(claim.key)).add_waiters() = EncodeWaiter(claim);
  }
  for (const RecordKey& key : keys_with_links_) {
    const records::Record& record = *store_.Find(key);
    for (const NodeId opener : GetOpenerNodes(record)) {
      for (const locking::LinkState& link : record.table.GetOpens().GetLinkStates()) {
        auto& notice = *exchange_.AddItems(opener).add_link_notices();
        Encode(key, *notice.mutable_key());
        Encode(link, *notice.mutable_state());
      }
    }
  }
}

void Rebuild::RestoreWaiters() {
  std::ranges::sort(waiters_, {}, [](const records::WaiterClaim& waiter) {
    return std::tie(waiter.position, waiter.request.id);
  });
  for (records::WaiterClaim& waiter : waiters_) {
    waiter.request.version = waiter.position.version;
    records_.GetRouter().GetDataMaster().RestoreWaiter(waiter.key, std::move(waiter.request));
  }
}

}  // namespace godwit::recovery
