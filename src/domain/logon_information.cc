#include "domain/logon_information.h"

#include "frontend/rpc/ndr.h"

namespace godwit::domain {
namespace {

using access::Sid;
using frontend::rpc::NdrReader;

// Version 1 of the type serialization, little-endian, with a header of 8 bytes (MS-RPCE 2.2.6).
constexpr std::uint32_t kSerializationHeader = 0x00081001;
constexpr std::size_t kArrayElementSize = 8;  // A RID or a pointer, and attributes.

// The fixed part of the structure. Each `has_` member is a pointer, whose referent follows it.
struct FixedFields {
  bool has_user_name = false;
  int profile_string_count = 0;
  std::uint32_t user_id = 0;
  std::uint32_t primary_group_id = 0;
  bool has_group_ids = false;
  bool has_server_name = false;
  bool has_domain_name = false;
  bool has_domain_sid = false;
  bool has_extra_sids = false;
  bool has_resource_domain_sid = false;
  bool has_resource_group_ids = false;
};

FixedFields ReadFixedFields(NdrReader& reader) {
  FixedFields fields;
  reader.SkipIntegers(12);  // Six times.
  fields.has_user_name = reader.ReadStringHeader();
  // The full name, the logon script, the profile, the home directory and its drive.
  for (int index = 0; index < 5; ++index) {
    fields.profile_string_count += reader.ReadStringHeader() ? 1 : 0;
  }
  reader.SkipIntegers(1);  // The counts of logons and of wrong passwords.
  fields.user_id = reader.ReadInteger();
  fields.primary_group_id = reader.ReadInteger();
  reader.SkipIntegers(1);  // Each array repeats its count.
  fields.has_group_ids = reader.ReadPointer();
  reader.SkipIntegers(5);  // The flags, and a key that only NTLM uses.
  fields.has_server_name = reader.ReadStringHeader();
  fields.has_domain_name = reader.ReadStringHeader();
  fields.has_domain_sid = reader.ReadPointer();
  reader.SkipIntegers(11);  // From Reserved1 to SidCount.
  fields.has_extra_sids = reader.ReadPointer();
  fields.has_resource_domain_sid = reader.ReadPointer();
  reader.SkipIntegers(1);
  fields.has_resource_group_ids = reader.ReadPointer();
  return fields;
}

std::vector<std::uint32_t> ReadRelativeIds(NdrReader& reader) {
  std::vector<std::uint32_t> ids(reader.ReadCount(kArrayElementSize));
  for (std::uint32_t& id : ids) {
    id = reader.ReadInteger();
    reader.SkipIntegers(1);
  }
  return ids;
}

void ReadExtraSids(NdrReader& reader, std::vector<Sid>& sids) {
  std::size_t sid_count = 0;
  for (std::size_t count = reader.ReadCount(kArrayElementSize); count > 0; --count) {
    sid_count += reader.ReadPointer() ? 1 : 0;
    reader.SkipIntegers(1);
  }
  for (; sid_count > 0; --sid_count) sids.push_back(reader.ReadSid());
}

// Returns false if `domain` has no room for a RID.
bool AppendMembers(const Sid& domain, std::span<const std::uint32_t> relative_ids,
                   std::vector<Sid>& sids) {
  if (domain.GetSubauthorities().size() == Sid::kMaxSubauthorityCount) return false;
  for (const std::uint32_t id : relative_ids) sids.push_back(domain.GetMember(id));
  return true;
}

}  // namespace

std::optional<identity::DomainLogon> DecodeLogonInformation(std::string_view buffer) {
  NdrReader reader(buffer);
  if (reader.ReadInteger() != kSerializationHeader) return std::nullopt;
  reader.SkipIntegers(3);
  if (!reader.ReadPointer()) return std::nullopt;
  const FixedFields fields = ReadFixedFields(reader);
  if (!fields.has_user_name || !fields.has_domain_name || !fields.has_domain_sid) {
    return std::nullopt;
  }
  const std::string user_name = reader.ReadString();
  for (int index = 0; index < fields.profile_string_count; ++index) reader.SkipString();
  std::vector<std::uint32_t> relative_ids;
  if (fields.has_group_ids) relative_ids = ReadRelativeIds(reader);
  if (fields.has_server_name) reader.SkipString();
  identity::DomainLogon logon{.user = {.name = reader.ReadString() + '\\' + user_name}};
  const Sid domain = reader.ReadSid();

  // The user's SID comes first. Without a `user_id`, it is the first of the extra ones.
  std::vector<Sid>& sids = logon.group_sids;
  if (fields.user_id != 0 && !AppendMembers(domain, {&fields.user_id, 1}, sids))
    return std::nullopt;
  if (fields.has_extra_sids) ReadExtraSids(reader, sids);
  if (sids.empty()) return std::nullopt;
  logon.user.sid = sids.front();
  sids.erase(sids.begin());

  relative_ids.push_back(fields.primary_group_id);
  if (!AppendMembers(domain, relative_ids, sids)) return std::nullopt;
  if (fields.has_resource_domain_sid && fields.has_resource_group_ids) {
    const Sid resource_domain = reader.ReadSid();
    if (!AppendMembers(resource_domain, ReadRelativeIds(reader), sids)) return std::nullopt;
  }
  if (reader.HasFailed()) return std::nullopt;
  return logon;
}

}  // namespace godwit::domain
