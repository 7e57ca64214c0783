#include "identity/user.h"

#include <xxhash.h>

namespace godwit::identity {

DomainGroups::DomainGroups(std::vector<access::Sid> group_sids) : sids(std::move(group_sids)) {
  static_assert(std::has_unique_object_representations_v<access::Sid>);
  const XXH128_hash_t hash = XXH3_128bits(sids.data(), std::span(sids).size_bytes());
  digest = {hash.low64, hash.high64};
}

}  // namespace godwit::identity
