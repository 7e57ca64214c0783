#include "file_store/cache_owner_format.h"

#include <algorithm>

#include "base/file_time.h"

namespace godwit::files {
namespace {

using State = CacheOwner::State;

// An entry outlasts its lease only if its client has not closed the file through a connection.
constexpr std::size_t kMaxOwnerCount = 8;

bool MayHaveValidWrites(const CacheOwner& owner) {
  return owner.state == State::kCaching || owner.state == State::kClosed;
}

bool HasChangePeriod(const CacheOwner& owner) {
  return owner.state == State::kCaching && owner.size_or_deadline != 0;
}

// A rename or a new attribute advances only the change time. A restoration that keeps an older
// modification time advances that too.
bool IsOwnChange(const CacheOwner& owner, const FileMetadata& file) {
  const WallTime deadline = FromWindowsTime(owner.size_or_deadline).ToWallTime();
  const WallTime modification_time = file.modification_time.ToWallTime();
  return file.change_time <= deadline ||
         (modification_time <= deadline &&
          modification_time >= deadline - kChangePeriod - 2 * kChangePeriodSlack) ||
         ToWindowsTime(file.modification_time) == owner.modification_time;
}

}  // namespace

CacheOwnerList::CacheOwnerList(std::string_view value) {
  while (const auto owner = ReadStructure<CacheOwner>(value, owners_.size() * sizeof(CacheOwner)))
    owners_.push_back(*owner);
}

std::string CacheOwnerList::Encode() const {
  std::string value;
  for (const CacheOwner& owner : owners_) AppendStructure(value, owner);
  return value;
}

const CacheOwner* CacheOwnerList::FindOwner(const records::Guid& key) const {
  const auto owner = std::ranges::find(owners_, key, &CacheOwner::lease_key);
  return owner == owners_.end() ? nullptr : &*owner;
}

bool CacheOwnerList::CanDetectDirectChange() const {
  return std::ranges::any_of(owners_, [](const CacheOwner& owner) {
    return owner.state == State::kClosed || HasChangePeriod(owner);
  });
}

// A handle without a grant counts too: its client sends the pages of a later one through any.
records::LostCache CacheOwnerList::GetLostCache(const records::Guid& key,
                                                std::uint32_t grant_id) const {
  using enum records::LostCache;
  const CacheOwner* owner = FindOwner(key);
  if (grant_id != kNoGrantId && (owner == nullptr || owner->GetGrantId() != grant_id))
    return kOutdated;
  if (owner == nullptr || owner->state == State::kFlushed) return kNone;
  return MayHaveValidWrites(*owner) ? kValid : kOutdated;
}

bool CacheOwnerList::HasOnlyOwnLocks(const records::Guid& key, std::uint32_t grant_id) const {
  const CacheOwner* owner = FindOwner(key);
  return owner != nullptr && owner->grant == grant_id && owner->state != State::kOutdated;
}

std::uint32_t CacheOwnerList::AddOwner(const records::Guid& key, bool is_caching,
                                       std::uint64_t seed) {
  constexpr std::uint32_t kFirstId = kInvalidGrantId + 1;
  const CacheOwner* previous = FindOwner(key);
  const bool is_continued = previous != nullptr && previous->state != State::kOutdated;
  CacheOwner owner{
      key, kFirstId + static_cast<std::uint32_t>(seed % ((1 << kGrantIdBitCount) - kFirstId)),
      is_caching ? State::kCaching : State::kFlushed};
  if (is_continued) owner.grant = previous->grant;
  if (is_continued && previous->state == owner.state) owner = *previous;
  RemoveOwner(key);
  if (!is_caching && !is_continued) return kNoGrantId;
  if (owners_.size() >= kMaxOwnerCount) owners_.erase(owners_.begin());
  owners_.push_back(owner);
  return owner.GetGrantId();
}

void CacheOwnerList::MarkFlushed(const records::Guid& key) {
  for (CacheOwner& owner : owners_) {
    if (owner.lease_key == key) owner = {key, owner.grant, State::kFlushed};
  }
}

void CacheOwnerList::MarkClosed(const records::Guid& key, const FileMetadata& file) {
  for (CacheOwner& owner : owners_) {
    if (owner.lease_key == key && owner.state == State::kCaching)
      owner = {key, owner.grant, State::kClosed, file.size, ToWindowsTime(file.modification_time)};
  }
}

void CacheOwnerList::RecordTime(const FileMetadata& file) {
  for (CacheOwner& owner : owners_) {
    if (MayHaveValidWrites(owner)) owner.modification_time = ToWindowsTime(file.modification_time);
  }
}

void CacheOwnerList::RemoveOwner(const records::Guid& key) {
  std::erase_if(owners_, [&](const CacheOwner& owner) { return owner.lease_key == key; });
}

void CacheOwnerList::RecordChange(const std::optional<records::Guid>& key) {
  for (CacheOwner& owner : owners_) {
    if (!MayHaveValidWrites(owner)) continue;
    owner.state = owner.lease_key == key ? State::kCaching : State::kOutdated;
    owner.size_or_deadline = 0;
  }
}

void CacheOwnerList::StartChangePeriod(const records::Guid& key, WallTime time, bool keeps_time) {
  for (CacheOwner& owner : owners_) {
    if (owner.lease_key != key || owner.state != State::kCaching) continue;
    owner.size_or_deadline = ToWindowsTime(time + kChangePeriod + kChangePeriodSlack);
    if (!keeps_time) owner.modification_time = 0;
  }
}

void CacheOwnerList::RecordLock(const std::optional<records::Guid>& key) {
  for (CacheOwner& owner : owners_) {
    if (owner.lease_key != key && owner.state != State::kOutdated)
      owner.grant |= CacheOwner::kOtherLockFlag;
  }
}

void CacheOwnerList::DetectDirectChange(const FileMetadata& file) {
  for (CacheOwner& owner : owners_) {
    const bool has_changed =
        owner.state == State::kClosed
            ? owner.size_or_deadline != file.size ||
                  owner.modification_time != ToWindowsTime(file.modification_time)
            : HasChangePeriod(owner) && !IsOwnChange(owner, file);
    if (has_changed) owner.state = State::kOutdated;
  }
}

}  // namespace godwit::files
