#include "records/origin/claim_table.h"

#include <algorithm>

#include "base/progress.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {

void HandleClaim::StoreOpen(locking::LinkId link_id, bool has_link_state, Version version) {
  SetOpenGranted(false);
  open.link = link_id;
  SetOpenGranted(true);
  if (has_link_state) return;
  // An older copy belongs to an earlier use of the link ID. A newer one overtook this grant.
  file->links.remove_if([&](const LinkClaim& link) {
    return link.state.id == link_id && link.state.version < version;
  });
}

void HandleClaim::SetOpenGranted(bool is_granted) {
  if (std::exchange(is_open_granted, is_granted) == is_granted) return;
  file->ungranted_count += is_granted ? -1 : 1;
  if (!file->granted_counts) return;
  std::uint32_t& count = (*file->granted_counts)[open.link];
  count += is_granted ? 1 : -1;
  if (count == 0) file->granted_counts->erase(open.link);
}

void HandleClaim::EndGuard() {
  if (std::exchange(is_guard, false) && --file->guard_count == 0) file->stable_period = {};
}

void HandleClaim::AddRange(const locking::RangeEntry& entry) {
  CountBulkStep();  // An adoption adds all of a handle's ranges at once.
  if (!ranges) ranges = std::make_unique<locking::RangeSet>();
  ranges->Insert(entry);
}

void HandleClaim::RemoveRange(const locking::RangeEntry& entry) {
  ranges->Erase(entry);
  if (ranges->GetSize() == 0) ranges.reset();
}

LinkClaim* FileClaims::FindLink(locking::LinkId id) {
  const auto link =
      std::ranges::find(links, id, [](const LinkClaim& claim) { return claim.state.id; });
  return link == links.end() ? nullptr : &*link;
}

bool FileClaims::HasGrantedOpen(locking::LinkId id) const {
  if (!granted_counts) {
    granted_counts = std::make_unique<GrantedCounts>();
    for (const HandleClaim& handle : handles) {
      if (handle.is_open_granted) ++(*granted_counts)[handle.open.link];
    }
  }
  return granted_counts->contains(id);
}

void FileClaims::ExportContents(locking::TableContents& contents) const {
  contents.opens.clear();
  contents.links.clear();
  contents.ranges.clear();
  contents.deletion_request = {};
  for (const HandleClaim& handle : handles) {
    if (handle.is_open_granted) contents.opens.push_back(handle.open);
    if (handle.ranges) handle.ranges->AppendEntries(contents.ranges);
  }
  for (const LinkClaim& link : links) {
    if (!HasGrantedOpen(link.state.id)) continue;
    contents.links.push_back(link.state);
    if (link.state.is_delete_pending && link.log.requested_version == link.state.deletion_version)
      contents.deletion_request = link.log.request_id;
  }
}

locking::Scope FileClaims::GetScope() const {
  constexpr std::size_t kMaxReadRangeCount = 64;  // Of one handle.
  locking::Scope scope;
  std::vector<locking::RangeEntry> entries;
  for (const HandleClaim& handle : handles) {
    if (handle.is_open_granted) scope.AddEntry(handle.open);
    if (!handle.ranges) continue;
    if (handle.ranges->GetSize() > kMaxReadRangeCount) {
      for (const locking::RangeMode mode : locking::kRangeModes) {
        if (handle.ranges->HasMode(mode)) scope.AddUnlimitedRange(mode);
      }
    } else {
      handle.ranges->AppendEntries(entries);
    }
  }
  for (const locking::RangeEntry& entry : entries) scope.AddRange(entry.lock);
  scope.has_link_state |= scope.has_open && !links.empty();
  return scope;
}

bool FileClaims::HasTransfer() const {
  return std::ranges::any_of(handles, [](const HandleClaim& handle) { return !!handle.transfer; });
}

ClaimTable::ClaimTable(Member self)
    : self_(self.id), next_serial_number_(GetFirstSerialNumber(self.incarnation)) {}

locking::EntryId ClaimTable::AllocateIds(std::size_t count) {
  return MakeEntryId(self_, std::exchange(next_serial_number_, next_serial_number_ + count));
}

locking::EntryId ClaimTable::GetNextId() const { return MakeEntryId(self_, next_serial_number_); }

HandleClaim& ClaimTable::AddHandle(const RecordKey& key) {
  std::unique_ptr<FileClaims>& file = files_.FindOrCreate(key);
  if (!file) file = std::make_unique<FileClaims>(key);
  auto handle = std::make_unique<HandleClaim>();
  handle->file = file.get();
  ++file->ungranted_count;
  handle->open.id = AllocateIds(1);
  file->handles.push_back(*handle.release());
  return file->handles.back();
}

void ClaimTable::RemoveHandle(HandleClaim& handle) {
  FileClaims& file = *handle.file;
  handle.EndGuard();
  handle.SetOpenGranted(false);
  --file.ungranted_count;
  file.handles.erase_and_dispose(file.handles.iterator_to(handle),
                                 std::default_delete<HandleClaim>());
  if (file.handles.empty()) {
    if (!renamed_files_.empty()) renamed_files_.erase(file.key);
    if (!deleted_files_.empty()) deleted_files_.erase(file.key);
    files_.Erase(RecordKey(file.key));
    return;
  }
  // A pending open may turn out to use any link, whose update can overtake the grant.
  if (file.ungranted_count > 0) return;
  file.links.remove_if([&](const LinkClaim& link) { return !file.HasGrantedOpen(link.state.id); });
}

LinkClaim& ClaimTable::StoreLink(FileClaims& file, const locking::LinkState& state) {
  if (!state.names.empty()) renamed_files_.insert(file.key);
  if (state.is_delete_pending) deleted_files_.insert(file.key);
  LinkClaim* link = file.FindLink(state.id);
  if (link == nullptr) return file.links.emplace_front(state);
  if (link->state.version < state.version) *link = {.state = state, .log = std::move(link->log)};
  return *link;
}

FileClaims* ClaimTable::Find(const RecordKey& key) const {
  const std::unique_ptr<FileClaims>* file = files_.Find(key);
  return file == nullptr ? nullptr : file->get();
}

}  // namespace godwit::records
