#include "identity/id_map.h"

#include <algorithm>

#include <google/protobuf/wire_format_lite.h>
#include <xxhash.h>

#include "base/parse_integer.h"

namespace godwit::identity {
namespace {

using access::UnixId;
using access::UnixIdType;

// Windows reserves lower ones for well-known accounts.
constexpr std::uint32_t kFirstRelativeId = 1000;
constexpr std::size_t kMaxIdRangeCount = 256;
// Together they take at most half of the IDs that follow the highest start.
constexpr std::uint32_t kBlockSize = 65'536;
constexpr int kMaxBlockCount = 128;

std::string_view GetTypeName(UnixIdType type) { return type == UnixIdType::kUser ? "uid" : "gid"; }

// Returns the offset of the encoded allocator's fields about volumes. They follow those about IDs,
// and grow with the number of shares, so a logon or an allocation does not decode them.
int FindVolumeFields(const std::string& allocator) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(allocator.data()), static_cast<int>(allocator.size()));
  while (true) {
    const int offset = input.CurrentPosition();
    const std::uint32_t tag = input.ReadTag();
    if (tag == 0 ||
        WireFormatLite::GetTagFieldNumber(tag) >= proto::IdAllocator::kFileSystemIdsFieldNumber) {
      return offset;
    }
    GODWIT_CHECK(WireFormatLite::SkipField(&input, tag), "the stored IdAllocator is malformed");
  }
}

proto::IdAllocator ReadIdFields(const Records& records) {
  const std::string* stored = records.FindEncodedRecord(kAllocator, "");
  if (stored == nullptr) return ReadAllocator(records);
  proto::IdAllocator allocator;
  GODWIT_CHECK(allocator.ParseFromArray(stored->data(), FindVolumeFields(*stored)),
               "the stored IdAllocator is malformed");
  return allocator;
}

void PutIdFields(Records& records, const proto::IdAllocator& allocator) {
  std::string value = allocator.SerializeAsString();
  if (const std::string* stored = records.FindEncodedRecord(kAllocator, ""))
    value.append(*stored, FindVolumeFields(*stored));
  records.PutEncodedRecord(kAllocator, "", std::move(value));
}

std::optional<std::uint32_t> FindIdInRanges(const Records& records, std::string_view sid) {
  const std::size_t separator = sid.rfind('-');
  const std::uint32_t relative_id = ParseInteger<std::uint32_t>(sid.substr(separator + 1)).value();
  for (const proto::IdRange& range : ListIdRanges(records)) {
    const std::uint32_t offset = relative_id - range.first_relative_id();
    if (range.domain_sid() == sid.substr(0, separator) &&
        relative_id >= range.first_relative_id() && offset <= range.last_id() - range.first_id()) {
      return range.first_id() + offset;
    }
  }
  return std::nullopt;
}

RequestResult<std::uint32_t> AllocateId(Records& records, UnixIdType type) {
  proto::IdAllocator allocator = ReadIdFields(records);
  std::uint32_t id = allocator.next_unix_id();
  while (records.FindEncodedRecord(GetMappingTable(type), std::to_string(id)) != nullptr) ++id;
  if (id > kLastAllocatedId) {
    return FailRequest(Status::kInsufficientResources, "every ID up to {} has been allocated",
                       kLastAllocatedId);
  }
  allocator.set_next_unix_id(id + 1);
  PutIdFields(records, allocator);
  return id;
}

// Files can have the IDs that a backup's block gave to SIDs after that backup was taken.
void AdoptRestoredBlock(Records& records, const std::string& first_sid) {
  std::optional<proto::IdBlock> restored;
  records.ScanRecords(kRestoredAllocators, "", [&](const proto::IdAllocator& allocator) {
    const auto block = std::ranges::find(allocator.blocks(), first_sid, &proto::IdBlock::first_sid);
    if (block != allocator.blocks().end()) restored = *block;
    return !restored;
  });
  if (!restored) return;
  proto::IdAllocator allocator = ReadIdFields(records);
  auto& blocks = *allocator.mutable_blocks();
  const auto own = std::ranges::find(blocks, first_sid, &proto::IdBlock::first_sid);
  if (own != blocks.end() && own->first_id() == restored->first_id()) return;
  (own == blocks.end() ? *blocks.Add() : *own) = *restored;
  PutIdFields(records, allocator);
}

// Returns nullopt if the ID is taken, or no block is left.
std::optional<std::uint32_t> AllocateIdInBlock(Records& records, const access::Sid& sid,
                                               UnixIdType type) {
  const std::uint32_t offset = sid.GetSubauthorities().back() % kBlockSize;
  const std::string first_sid =
      FormatSid(sid.GetDomain().GetMember(sid.GetSubauthorities().back() - offset));
  AdoptRestoredBlock(records, first_sid);
  proto::IdAllocator allocator = ReadIdFields(records);
  auto block = std::ranges::find(allocator.blocks(), first_sid, &proto::IdBlock::first_sid);
  if (block == allocator.blocks().end()) {
    if (allocator.blocks_size() >= kMaxBlockCount ||
        allocator.next_unix_id() + kBlockSize > kLastAllocatedId) {
      return std::nullopt;
    }
    proto::IdBlock& added = *allocator.add_blocks();
    added.set_first_sid(first_sid);
    added.set_first_id(allocator.next_unix_id());
    allocator.set_next_unix_id(allocator.next_unix_id() + kBlockSize);
    PutIdFields(records, allocator);
    block = std::prev(allocator.blocks().end());
  }
  const std::uint32_t id = block->first_id() + offset;
  if (records.FindEncodedRecord(GetMappingTable(type), std::to_string(id)) != nullptr) {
    return std::nullopt;
  }
  return id;
}

RequestResult<proto::IdMapEntry> StoreMapping(Records& records, const std::string& sid, UnixId id) {
  const std::string_view type_name = GetTypeName(id.type);
  if (auto validated = ValidateUnixId(type_name, id.value); !validated)
    return Fail(validated.error());
  const auto holder = records.FindRecord(GetMappingTable(id.type), std::to_string(id.value));
  if (holder && !holder->sid().empty() && holder->sid() != sid) {
    return FailRequest(Status::kObjectNameCollision, "{}={} is already mapped to sid={}", type_name,
                       id.value, holder->sid());
  }
  if (const auto previous = records.FindRecord(kMappingsBySid, sid)) {
    // Files can still belong to the previous ID, so a record without a SID prevents its allocation.
    records.PutRecord(GetMappingTable(id.type), std::to_string(GetUnixId(*previous).value),
                      proto::IdMapEntry());
    records.InvalidateTokens();
  }
  proto::IdMapEntry mapping;
  mapping.set_sid(sid);
  id.type == UnixIdType::kUser ? mapping.set_uid(id.value) : mapping.set_gid(id.value);
  records.PutRecord(kMappingsBySid, sid, mapping);
  records.PutRecord(GetMappingTable(id.type), std::to_string(id.value), mapping);
  return mapping;
}

}  // namespace

UnixId GetUnixId(const proto::IdMapEntry& mapping) {
  return mapping.has_gid() ? UnixId{UnixIdType::kGroup, mapping.gid()}
                           : UnixId{UnixIdType::kUser, mapping.uid()};
}

// A cluster that replaces another on the same files thus allocates elsewhere in the range.
proto::IdAllocator CreateAllocator(const std::string& domain_sid) {
  constexpr std::uint32_t kStartCount = 128'000'000;
  const std::uint64_t hash = XXH3_64bits(domain_sid.data(), domain_sid.size());
  proto::IdAllocator allocator;
  allocator.set_domain_sid(domain_sid);
  allocator.set_next_relative_id(kFirstRelativeId);
  allocator.set_next_unix_id(kFirstAllocatedId + hash % kStartCount);
  return allocator;
}

proto::IdAllocator ReadAllocator(const Records& records) {
  if (auto allocator = records.FindRecord(kAllocator, "")) return std::move(*allocator);
  // Release 0.1.0 wrote these records. They may be a backup, after which it added up to this many
  // users.
  constexpr std::uint32_t kMaxEarlierUserCount = 1'000'000;
  const proto::IdentitySettings settings = records.FindRecord(kSettings, "").value();
  proto::IdAllocator allocator = CreateAllocator(settings.domain_sid());
  allocator.set_next_relative_id(settings.next_relative_id() + kMaxEarlierUserCount);
  return allocator;
}

std::string GetLocalDomainSid(const Records& records) { return ReadIdFields(records).domain_sid(); }

std::string GenerateSid(Records& records) {
  proto::IdAllocator allocator = ReadIdFields(records);
  std::string sid;
  do {
    sid = fmt::format("{}-{}", allocator.domain_sid(), allocator.next_relative_id());
    allocator.set_next_relative_id(allocator.next_relative_id() + 1);
  } while (records.FindRecord(kMappingsBySid, sid));
  PutIdFields(records, allocator);
  return sid;
}

RequestResult<proto::IdMapEntry> AllocateMapping(Records& records, const std::string& sid,
                                                 UnixIdType type,
                                                 std::optional<std::uint32_t> requested_id) {
  if (auto mapping = records.FindRecord(kMappingsBySid, sid)) {
    const UnixId id = GetUnixId(*mapping);
    if (id.type != type) {
      return FailRequest(Status::kObjectNameCollision, "sid={} is mapped to {}={}; expected a {}",
                         sid, GetTypeName(id.type), id.value, GetTypeName(type));
    }
    if (requested_id.value_or(id.value) == id.value) return std::move(*mapping);
  }
  if (!requested_id) requested_id = FindIdInRanges(records, sid);
  const auto id = requested_id ? *requested_id : AllocateId(records, type);
  return id.and_then(
      [&](std::uint32_t value) { return StoreMapping(records, sid, {type, value}); });
}

RequestResult<proto::IdMapEntry> AllocateDomainMapping(Records& records, const access::Sid& sid,
                                                       UnixIdType type) {
  const std::string text = FormatSid(sid);
  const bool has_id =
      records.FindEncodedRecord(kMappingsBySid, text) != nullptr || FindIdInRanges(records, text);
  return AllocateMapping(records, text, type,
                         has_id ? std::nullopt : AllocateIdInBlock(records, sid, type));
}

RequestResult<> SetMapping(Records& records, const proto::IdMapEntry& entry) {
  const UnixId id = GetUnixId(entry);
  return NormalizeSid(entry.sid())
      .and_then(
          [&](const std::string& sid) { return AllocateMapping(records, sid, id.type, id.value); })
      .map([](const proto::IdMapEntry& /*mapping*/) {});
}

RequestResult<> AddIdRange(Records& records, proto::IdRange range) {
  const auto domain_sid = NormalizeSid(range.domain_sid());
  if (!domain_sid) return Fail(domain_sid.error());
  range.set_domain_sid(*domain_sid);
  if (range.first_id() == 0 || range.first_id() > range.last_id() ||
      range.last_id() >= SquashRootUid(0)) {
    return FailRequest(Status::kInvalidParameter,
                       "first_id={} last_id={} is invalid; expected 0 < first_id <= last_id < {}",
                       range.first_id(), range.last_id(), SquashRootUid(0));
  }
  const std::vector<proto::IdRange> ranges = ListIdRanges(records);
  if (ranges.size() == kMaxIdRangeCount) {
    return FailRequest(Status::kInsufficientResources, "there are already {} ranges",
                       ranges.size());
  }
  const auto get_last_relative_id = [](const proto::IdRange& entry) {
    return std::uint64_t{entry.first_relative_id()} + entry.last_id() - entry.first_id();
  };
  for (const proto::IdRange& other : ranges) {
    const bool shares_ids =
        range.first_id() <= other.last_id() && other.first_id() <= range.last_id();
    const bool shares_sids = range.domain_sid() == other.domain_sid() &&
                             range.first_relative_id() <= get_last_relative_id(other) &&
                             other.first_relative_id() <= get_last_relative_id(range);
    if (shares_ids || shares_sids) {
      return FailRequest(Status::kObjectNameCollision, "the range overlaps {}-{} of domain_sid={}",
                         other.first_id(), other.last_id(), other.domain_sid());
    }
  }
  records.PutRecord(kIdRanges, std::to_string(range.first_id()), range);
  return {};
}

RequestResult<> RemoveIdRange(Records& records, std::uint32_t first_id) {
  if (!records.FindRecord(kIdRanges, std::to_string(first_id))) {
    return FailRequest(Status::kObjectNameNotFound, "no range has first_id={}", first_id);
  }
  records.DeleteRecord(kIdRanges, std::to_string(first_id));
  return {};
}

std::vector<proto::IdRange> ListIdRanges(const Records& records) {
  std::vector<proto::IdRange> ranges;
  records.ScanRecords(kIdRanges, "", [&](proto::IdRange range) {
    ranges.push_back(std::move(range));
    return true;
  });
  return ranges;
}

}  // namespace godwit::identity
