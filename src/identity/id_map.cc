#include "identity/id_map.h"

namespace godwit::identity {

RequestResult<proto::IdMapEntry> AllocateMapping(Records& records, const std::string& sid) {
  if (auto mapping = records.FindRecord(kMappingsBySid, sid)) return std::move(*mapping);
  proto::IdentitySettings settings = records.FindRecord(kSettings, "").value();
  std::uint32_t uid = settings.next_uid();
  while (records.FindRecord(kMappingsByUid, std::to_string(uid))) ++uid;
  if (uid > kLastAllocatedUid) {
    return FailRequest(Status::kInsufficientResources, "every UID from {} to {} has been allocated",
                       kFirstAllocatedUid, kLastAllocatedUid);
  }
  settings.set_next_uid(uid + 1);
  records.PutRecord(kSettings, "", settings);
  return SetMapping(records, sid, uid);
}

RequestResult<proto::IdMapEntry> SetMapping(Records& records, const std::string& sid,
                                            std::uint32_t uid) {
  if (auto validated = ValidatePosixId("uid", uid); !validated) return Fail(validated.error());
  const auto holder = records.FindRecord(kMappingsByUid, std::to_string(uid));
  if (holder && !holder->sid().empty() && holder->sid() != sid) {
    return FailRequest(Status::kObjectNameCollision, "uid={} is already mapped to sid={}", uid,
                       holder->sid());
  }
  if (const auto previous = records.FindRecord(kMappingsBySid, sid)) {
    // Files can still belong to the previous UID, so a record without a SID prevents its
    // allocation.
    records.PutRecord(kMappingsByUid, std::to_string(previous->uid()), proto::IdMapEntry());
  }
  proto::IdMapEntry mapping;
  mapping.set_sid(sid);
  mapping.set_uid(uid);
  records.PutRecord(kMappingsBySid, sid, mapping);
  records.PutRecord(kMappingsByUid, std::to_string(uid), mapping);
  return mapping;
}

}  // namespace godwit::identity
