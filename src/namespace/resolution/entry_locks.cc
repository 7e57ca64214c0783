#include "namespace/resolution/entry_locks.h"

#include <algorithm>
#include <map>

#include "effects/interruption.h"
#include "file_store/names.h"

namespace godwit::files {
namespace {

bool HasEntry(const EntryRequest& request) { return !request.name.starts_with('/'); }

// What one message requests of a directory's master.
struct DirectoryRequest {
  void AddRequest(const EntryRequest& request, std::size_t index) {
    std::string key = FoldName(request.name);
    auto item = std::ranges::find(items, key, &names::LockRequest::key);
    if (item == items.end()) {
      item = items.insert(items.end(), {std::move(key), {}, request.mode});
      indexes.push_back(index);
    }
    item->mode = std::max(item->mode, request.mode);
    if (HasEntry(request)) names::AddSpelling(item->spellings, request.name);
  }

  std::vector<names::LockRequest> items;
  std::vector<std::size_t> indexes;  // Of each item's first request.
};

}  // namespace

bool EntryLock::Covers(const Directory& directory, std::string_view name) const {
  return IsHeld() && directory.GetKey() == directory_ &&
         (name == name_ || FoldName(name) == FoldName(name_));
}

EntryState EntryLock::GetState() const {
  if (answer_.entries.empty()) return EntryState::kAbsent;
  return found_value_ || answer_.entries.front().value ? EntryState::kPresent
                                                       : EntryState::kUnknown;
}

std::optional<EntryValue> EntryLock::GetPreviousValue() const {
  if (found_value_ || GetState() != EntryState::kPresent) return found_value_;
  return decoder_->DecodeValue(*answer_.entries.front().value);
}

void EntryLock::SetPresent(const std::string& stored_name, const std::optional<EntryValue>& value) {
  names::Spellings spellings = GetSpellings();
  spellings.erase(std::ranges::remove(spellings, name_).begin(), spellings.end());
  names::AddSpelling(spellings, stored_name);
  SetOutcome(std::move(spellings), value);
}

void EntryLock::SetAbsent() {
  names::Spellings spellings = GetSpellings();
  spellings.erase(std::ranges::remove(spellings, name_).begin(), spellings.end());
  SetOutcome(std::move(spellings), std::nullopt);
}

void EntryLock::SetUnchanged() {
  SetOutcome(GetSpellings(), GetPreviousValue());
  SuppressReport();
}

void EntryLock::SetValueSource(const EntryLock& source) {
  claim_.claim_.SetValueSource(source.claim_.claim_);
}

EntryClaim EntryLock::ConvertToClaim() && {
  claim_.claim_.DiscardValue();
  lock_ = {};
  return std::exchange(claim_, {});
}

void EntryLock::RecordLookup(std::span<const StoredEntry> entries) {
  found_value_.reset();
  answer_.entries.assign(entries.empty() ? 0 : 1, {});
  for (const StoredEntry& entry : entries) answer_.entries.front().spellings.push_back(entry.name);
}

void EntryLock::RecordEntry(const StoredEntry& entry) {
  name_ = entry.name;
  found_value_ = entry.value;
  answer_.entries.resize(1);
  names::AddSpelling(answer_.entries.front().spellings, name_);
}

names::Spellings EntryLock::GetSpellings() const {
  return answer_.entries.empty() ? names::Spellings() : answer_.entries.front().spellings;
}

void EntryLock::SetOutcome(names::Spellings spellings, const std::optional<EntryValue>& value) {
  if (!claim_.IsHeld()) return;
  claim_.claim_.SetSpellings(std::move(spellings));
  if (value) claim_.SetValue(*value);
}

// The grant follows the view in which its master has released a dead node's locks. This node has
// that view too, so it has read that node's log or is reading it.
Task<Result<std::vector<EntryLock>>> EntryLocks::LockEntries(const Tree& tree,
                                                             std::vector<EntryRequest> requests) {
  const auto get_key = [](const EntryRequest& request) {
    return request.directory.GetNameKey(request.name);
  };
  while (true) {
    auto locks = co_await AcquireLocks(requests, tree.options.max_cache_age);
    const auto in_doubt = std::ranges::find_if(requests, [&](const EntryRequest& request) {
      return HasEntry(request) && gate_.IsBlocked(get_key(request));
    });
    if (!locks || in_doubt == requests.end()) co_return locks;
    locks->clear();
    const Status status = (co_await AwaitInterruptibly(gate_.WaitForKey(get_key(*in_doubt))))
                              .value_or(Status::kWithdrawn);
    if (status != Status::kSuccess) co_return Fail(status);
  }
}

Task<Result<EntryLock>> EntryLocks::LockEntry(const Tree& tree, EntryRequest request) {
  std::vector<EntryRequest> requests;
  requests.push_back(std::move(request));
  auto locks = co_await LockEntries(tree, std::move(requests));
  if (!locks) co_return Fail(locks.error());
  co_return std::move(locks->front());
}

Task<std::vector<EntryLock>> EntryLocks::LockEntriesInDoubt(std::vector<EntryRequest> requests) {
  co_return (co_await AcquireLocks(requests, Duration()).WithInterruption(nullptr)).value();
}

Task<Result<std::vector<EntryLock>>> EntryLocks::AcquireLocks(
    const std::vector<EntryRequest>& requests, Duration max_age) {
  std::map<records::RecordKey, DirectoryRequest> messages;
  for (std::size_t index = 0; index < requests.size(); ++index)
    messages[requests[index].directory.GetKey()].AddRequest(requests[index], index);

  std::vector<EntryLock> locks(requests.size());
  for (auto& [key, message] : messages) {
    const names::DirectoryId directory = requests[message.indexes.front()].directory.GetId();
    auto grants = co_await names_.LockEntries(directory, std::move(message.items), max_age);
    if (!grants) co_return Fail(grants.error());
    for (std::size_t item = 0; item < grants->size(); ++item) {
      names::Grant& grant = (*grants)[item];
      EntryLock& lock = locks[message.indexes[item]];
      lock.lock_ = std::move(grant.lock);
      if (grant.claim.IsHeld()) lock.claim_.decoder_ = &decoder_;
      lock.claim_.claim_ = std::move(grant.claim);
      lock.decoder_ = &decoder_;
      lock.directory_ = key;
      lock.name_ = requests[message.indexes[item]].name;
      lock.answer_ = std::move(grant.answer);
    }
  }
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const auto& [directory, name, mode, kind] = requests[index];
    if (kind != ClaimKind::kDirectory || !locks[index].claim_.IsHeld()) continue;
    auto recall = co_await AwaitInterruptibly(claims_.ClaimEntry(directory.GetKey(), name, kind));
    if (!recall) co_return Fail(recall.error());
    recall->SuppressReport();
    locks[index].recall_ = *std::move(recall);
  }
  co_return locks;
}

}  // namespace godwit::files
