#pragma once

// The one-to-one mapping between SIDs and Unix IDs, and their allocation. Each `sid` is normalized.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "access/sid.h"
#include "identity/records.h"

namespace godwit::identity {

// The range of allocated IDs. It is above those of Samba's examples, SSSD and systemd's containers,
// and below 2^31, which some programs read as negative. See journal/identity-allocation.md.
inline constexpr std::uint32_t kFirstAllocatedId = 2'001'000'000;
inline constexpr std::uint32_t kLastAllocatedId = 2'146'999'999;

// "nobody" and "nogroup".
inline constexpr std::uint32_t kAnonymousId = 65534;
// The GID of a share that gives its users no group. It is outside the usual ranges of ID mappings,
// so only the files that such a share has created have it.
inline constexpr std::uint32_t kNoShareGid = 2147483646;

// No client acts with root's UID or GID. Release 0.1.0 could store either.
constexpr std::uint32_t SquashRootUid(std::uint32_t uid) {
  return uid == 0 ? kFirstAllocatedId - 1 : uid;
}
constexpr std::uint32_t SquashRootGid(std::uint32_t gid) { return gid == 0 ? kAnonymousId : gid; }

access::UnixId GetUnixId(const proto::IdMapEntry& mapping);

constexpr Table<proto::IdMapEntry> GetMappingTable(access::UnixIdType type) {
  return type == access::UnixIdType::kUser ? kMappingsByUid : kMappingsByGid;
}

// `domain_sid` is random, and selects the first Unix ID.
proto::IdAllocator CreateAllocator(const std::string& domain_sid);
// Requires: the cluster is bootstrapped.
proto::IdAllocator ReadAllocator(const Records& records);

// The prefix of the SIDs that GenerateSid returns.
std::string GetLocalDomainSid(const Records& records);

// Returns a SID that this cluster has never used.
std::string GenerateSid(Records& records);

// Maps `sid` to `requested_id`. Without one it keeps its mapping, or else gets the ID from its
// range, or else an ID that no SID has ever had.
RequestResult<proto::IdMapEntry> AllocateMapping(Records& records, const std::string& sid,
                                                 access::UnixIdType type,
                                                 std::optional<std::uint32_t> requested_id = {});

// The same for a domain's account, but outside a range its ID follows from its RID and from a block
// of IDs that no restore releases. So it has that ID again after a restore has removed its mapping.
RequestResult<proto::IdMapEntry> AllocateDomainMapping(Records& records, const access::Sid& sid,
                                                       access::UnixIdType type);

// Replaces the ID of the entry's SID, which need not be normalized. Fails with kObjectNameCollision
// if another SID has that ID.
RequestResult<> SetMapping(Records& records, const proto::IdMapEntry& entry);

RequestResult<> AddIdRange(Records& records, proto::IdRange range);
RequestResult<> RemoveIdRange(Records& records, std::uint32_t first_id);
std::vector<proto::IdRange> ListIdRanges(const Records& records);

}  // namespace godwit::identity
