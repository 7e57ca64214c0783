#include "records/master/yielded_claims.h"

#include <algorithm>

#include "base/progress.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {
namespace {

using locking::EntryId;

locking::Scope SummarizeContents(const locking::TableContents& contents) {
  locking::Scope scope{.has_link_state = !contents.links.empty()};
  for (const locking::OpenEntry& open : contents.opens) scope.AddEntry(open);
  for (const locking::RangeEntry& range : contents.ranges) {
    CountBulkStep();
    scope.AddRange(range.lock);
  }
  for (const locking::RangeRequest& waiter : contents.waiters) scope.AddRange(waiter.locks.front());
  return scope;
}

}  // namespace

void YieldedClaims::ExtractEntries(const RecordKey& key, locking::TableContents& contents) {
  if (handles_.empty()) return;
  const auto find_contents = [&](EntryId id) -> locking::TableContents* {
    const auto entry = handles_.find({key, id});
    return entry == handles_.end() ? nullptr : &entry->second.contents;
  };
  for (locking::OpenEntry& open : contents.opens) {
    locking::TableContents* yielded = find_contents(open.id);
    if (yielded == nullptr) continue;
    yielded->opens.push_back(open);
    std::ranges::copy_if(contents.links, std::back_inserter(yielded->links),
                         [&](const locking::LinkState& link) { return link.id == open.link; });
    open = {.id = open.id, .link = open.link, .state = locking::OpenState::kClosing};
  }
  std::erase_if(contents.ranges, [&](const locking::RangeEntry& range) {
    locking::TableContents* yielded = find_contents(range.owner);
    if (yielded != nullptr) yielded->ranges.push_back(range);
    return yielded != nullptr;
  });
  std::erase_if(contents.waiters, [&](const locking::RangeRequest& waiter) {
    locking::TableContents* yielded = find_contents(waiter.owner);
    if (yielded != nullptr) yielded->waiters.push_back(waiter);
    return yielded != nullptr;
  });
}

std::vector<std::pair<RecordKey, locking::TableContents>> YieldedClaims::TakeDecidedClaims(
    std::span<const NodeId> omitted_nodes) {
  std::vector<std::pair<RecordKey, locking::TableContents>> claims;
  for (auto next = handles_.begin(); next != handles_.end();) {
    const auto entry = next++;
    const auto [key, id] = entry->first;
    // An omitted source's report can be incomplete.
    if (std::ranges::count(omitted_nodes, GetOrigin(id)) != 0) continue;
    if (!void_ids_.contains(id)) {
      if (std::ranges::count(omitted_nodes, entry->second.destination) != 0) continue;
      claims.emplace_back(key, std::move(entry->second.contents));
    }
    handles_.erase(entry);
  }
  return claims;
}

void YieldedClaims::VisitScopes(ScopeVisitor visitor) const {
  for (const auto& [id, handle] : handles_) {
    visitor(GetOrigin(id.second), id.first, SummarizeContents(handle.contents));
  }
}

void YieldedClaims::VisitScopes(const RecordKey& key, ScopeVisitor destination_visitor) const {
  for (auto entry = handles_.lower_bound({key, EntryId{}});
       entry != handles_.end() && entry->first.first == key; ++entry) {
    destination_visitor(entry->second.destination, key, SummarizeContents(entry->second.contents));
  }
}

void YieldedClaims::EraseKeys(absl::FunctionRef<bool(const RecordKey&)> is_selected) {
  std::erase_if(handles_, [&](const auto& entry) { return is_selected(entry.first.first); });
}

void YieldedClaims::EraseNode(NodeId node) {
  std::erase_if(handles_,
                [node](const auto& entry) { return GetOrigin(entry.first.second) == node; });
  for (const auto& [id, handle] : handles_) {
    if (handle.destination == node) void_ids_.insert(id.second);
  }
}

}  // namespace godwit::records
