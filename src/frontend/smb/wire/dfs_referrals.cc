#include "frontend/smb/wire/dfs_referrals.h"

#include "frontend/smb/wire/encoding.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kTimeToLiveSeconds = 300;
constexpr std::uint32_t kReferralServersFlag = 0x1;
constexpr std::uint32_t kStorageServersFlag = 0x2;

struct ExtendedRequestHeader {
  Le16 max_version;
  Le16 flags;
  Le32 data_size;
  Le16 path_size;
};

struct ResponseHeader {
  Le16 consumed_size;
  Le16 referral_count;
  Le32 flags;
};

// Version 2 continues with a proximity. Version 3 has a site's GUID after the EntryPaths.
struct EntryHeader {
  Le16 version;
  Le16 size;
  Le16 server_type;
  Le16 flags;
};

// The offsets count from the entry's start.
struct EntryPaths {
  Le32 time_to_live;
  Le16 path_offset;
  Le16 alternate_path_offset;
  Le16 target_offset;
};

std::string EncodeTerminated(std::string_view text) { return EncodeUtf16(text).append(2, '\0'); }

}  // namespace

std::optional<DfsPath> ParseDfsPath(std::string_view text) {
  const std::size_t server_start = text.find_first_not_of('\\');
  const std::size_t server_end = text.find('\\', server_start);
  if (server_end == std::string_view::npos) return std::nullopt;
  const std::size_t share_end = std::min(text.find('\\', server_end + 1), text.size());
  return DfsPath{text.substr(0, share_end), text.substr(server_end + 1, share_end - server_end - 1),
                 text.substr(std::min(share_end + 1, text.size()))};
}

std::optional<ReferralRequest> ParseReferralRequest(std::string_view input, bool is_extended) {
  const auto max_version = ReadStructure<Le16>(input);
  if (!max_version) return std::nullopt;
  std::optional<std::string_view> encoded_path = input.substr(sizeof(Le16));
  if (is_extended) {
    const auto header = ReadStructure<ExtendedRequestHeader>(input);
    encoded_path = header ? ReadBytes(input, sizeof(*header), header->path_size) : std::nullopt;
  }
  // The response's offsets have 16 bits.
  constexpr std::size_t kMaxPathSize = 32 << 10;
  const auto path = encoded_path && encoded_path->size() <= kMaxPathSize
                        ? DecodeUtf16(*encoded_path)
                        : std::nullopt;
  if (!path) return std::nullopt;
  return ReferralRequest{*max_version, path->substr(0, path->find('\0'))};
}

std::string EncodeReferrals(std::uint16_t max_version, std::string_view path,
                            std::span<const std::string> targets, bool is_root) {
  const std::uint16_t version = std::min<std::uint16_t>(max_version, 3);
  const std::size_t proximity_size = version == 2 ? sizeof(Le32) : 0;
  const std::size_t guid_size = version == 2 ? 0 : 16;
  const std::size_t entry_size =
      sizeof(EntryHeader) + proximity_size + sizeof(EntryPaths) + guid_size;
  std::string strings = EncodeTerminated(path);
  std::string output(
      GetBytes(ResponseHeader{ToLe16(strings.size() - 2), ToLe16(targets.size()),
                              kStorageServersFlag | (is_root ? kReferralServersFlag : 0)}));
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const std::size_t offset = (targets.size() - index) * entry_size;
    output += GetBytes(EntryHeader{version, ToLe16(entry_size), ToLe16(is_root ? 1 : 0), 0});
    output.append(proximity_size, '\0');
    output += GetBytes(EntryPaths{kTimeToLiveSeconds, ToLe16(offset), ToLe16(offset),
                                  ToLe16(offset + strings.size())});
    output.append(guid_size, '\0');
    strings += EncodeTerminated(targets[index]);
  }
  return output + strings;
}

}  // namespace godwit::frontend::smb
