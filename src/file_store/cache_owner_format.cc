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

bool CacheOwnerList::HasClosedOwner() const {
  return std::ranges::count(owners_, State::kClosed, &CacheOwner::state) > 0;
}

// A handle without a grant counts too: its client sends the pages of a later one through any.
records::LostCache CacheOwnerList::GetLostCache(const records::Guid& key,
                                                std::uint32_t grant_id) const {
  using enum records::LostCache;
  const CacheOwner* owner = FindOwner(key);
  if (grant_id != kNoGrantId && (owner == nullptr || owner->grant_id != grant_id)) return kOutdated;
  if (owner == nullptr || owner->state == State::kFlushed) return kNone;
  return MayHaveValidWrites(*owner) ? kValid : kOutdated;
}

std::uint32_t CacheOwnerList::AddOwner(const records::Guid& key, bool is_caching,
                                       std::uint64_t seed) {
  constexpr std::uint32_t kFirstId = kInvalidGrantId + 1;
  const CacheOwner* previous = FindOwner(key);
  const bool is_continued = previous != nullptr && previous->state != State::kOutdated;
  const std::uint32_t grant_id =
      is_continued
          ? previous->grant_id.value()
          : kFirstId + static_cast<std::uint32_t>(seed % ((1 << kGrantIdBitCount) - kFirstId));
  RemoveOwner(key);
  if (!is_caching && !is_continued) return kNoGrantId;
  if (owners_.size() >= kMaxOwnerCount) owners_.erase(owners_.begin());
  owners_.push_back({key, grant_id, is_caching ? State::kCaching : State::kFlushed});
  return grant_id;
}

void CacheOwnerList::MarkFlushed(const records::Guid& key) {
  for (CacheOwner& owner : owners_) {
    if (owner.lease_key == key) owner = {key, owner.grant_id, State::kFlushed};
  }
}

void CacheOwnerList::MarkClosed(const records::Guid& key, const FileMetadata& file) {
  for (CacheOwner& owner : owners_) {
    if (owner.lease_key == key && owner.state == State::kCaching) {
      owner = {key, owner.grant_id, State::kClosed, file.size,
               ToWindowsTime(file.modification_time)};
    }
  }
}

void CacheOwnerList::UpdateClosedOwners(const FileMetadata& file) {
  for (CacheOwner& owner : owners_) {
    if (owner.state == State::kClosed)
      owner.modification_time = ToWindowsTime(file.modification_time);
  }
}

void CacheOwnerList::RemoveOwner(const records::Guid& key) {
  std::erase_if(owners_, [&](const CacheOwner& owner) { return owner.lease_key == key; });
}

void CacheOwnerList::RecordChange(const std::optional<records::Guid>& key) {
  for (CacheOwner& owner : owners_) {
    if (!MayHaveValidWrites(owner)) continue;
    owner = {owner.lease_key, owner.grant_id,
             owner.lease_key == key ? State::kCaching : State::kOutdated};
  }
}

void CacheOwnerList::DetectDirectChange(const FileMetadata& file) {
  for (CacheOwner& owner : owners_) {
    if (owner.state == State::kClosed &&
        (owner.size != file.size ||
         owner.modification_time != ToWindowsTime(file.modification_time))) {
      owner.state = State::kOutdated;
    }
  }
}

}  // namespace godwit::files
