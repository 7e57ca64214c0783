#include "frontend/smb/wire/extended_attribute_list.h"

#include <algorithm>
#include <map>

#include <absl/strings/ascii.h>

namespace godwit::frontend::smb {
namespace {

using files::ClientAttribute;
using files::FileService;
using Attributes = std::vector<ClientAttribute>;

constexpr std::size_t kMaxListSize = std::size_t{64} << 10;  // That of NTFS.

// The flags of QUERY_INFO.
constexpr std::uint32_t kRestartScan = 0x1;
constexpr std::uint32_t kSingleEntry = 0x2;
constexpr std::uint32_t kHasIndex = 0x4;

// Followed by the name, a zero byte and the value.
struct FullEntry {
  Le32 next_offset;
  std::uint8_t flags;
  std::uint8_t name_size;
  Le16 value_size;
};

// Followed by the name and a zero byte.
struct NameEntry {
  Le32 next_offset;
  std::uint8_t name_size;
};

constexpr std::size_t AlignTo4(std::size_t size) { return (size + 3) & ~std::size_t{3}; }

std::size_t GetEntrySize(const ClientAttribute& attribute) {
  return sizeof(FullEntry) + attribute.name.size() + 1 + attribute.value.size();
}

template <typename Entry>
Result<Attributes> ParseEntries(std::string_view bytes) {
  if (bytes.size() > kMaxListSize) return Fail(kEaTooLarge);
  Attributes attributes;
  while (!bytes.empty()) {
    const auto entry = ReadStructure<Entry>(bytes);
    if (!entry) return Fail(kEaListInconsistent);
    const std::size_t value_offset = sizeof(Entry) + entry->name_size + 1;
    std::size_t value_size = 0;
    if constexpr (requires { entry->value_size; }) value_size = entry->value_size;
    const std::size_t end = entry->next_offset == 0 ? bytes.size() : entry->next_offset.value();
    if (end > bytes.size() || value_offset + value_size > end) return Fail(kEaListInconsistent);
    const std::string_view name = bytes.substr(sizeof(Entry), entry->name_size);
    if (!files::IsValidAttributeName(name)) return Fail(kInvalidEaName);
    attributes.push_back({std::string(name), std::string(bytes.substr(value_offset, value_size))});
    bytes.remove_prefix(end);
  }
  return attributes;
}

// Returns the number of `attributes` that fit in `max_size` bytes.
std::size_t EncodeEntries(std::span<const ClientAttribute> attributes, std::size_t max_size,
                          std::string& output) {
  std::size_t count = 0;
  std::size_t last_offset = 0;
  for (const ClientAttribute& attribute : attributes) {
    const std::size_t offset = AlignTo4(output.size());
    if (offset + GetEntrySize(attribute) > max_size) break;
    if (count++ > 0) StoreStructure(output, last_offset, ToLe32(offset - last_offset));
    last_offset = offset;
    output.resize(offset);
    AppendStructure(output, FullEntry{.name_size = static_cast<std::uint8_t>(attribute.name.size()),
                                      .value_size = ToLe16(attribute.value.size())});
    output.append(attribute.name).append(1, '\0').append(attribute.value);
  }
  return count;
}

// A requested name that the file lacks gets an empty value.
Result<Attributes> SelectAttributes(const Attributes& stored, std::string_view encoded_names,
                                    std::size_t max_size) {
  auto selected = ParseEntries<NameEntry>(encoded_names);
  if (!selected) return selected;
  std::map<std::string, const ClientAttribute*> by_folded_name;
  for (const ClientAttribute& attribute : stored)
    by_folded_name.emplace(absl::AsciiStrToUpper(attribute.name), &attribute);
  std::size_t size = 0;
  for (ClientAttribute& attribute : *selected) {
    const auto match = by_folded_name.find(absl::AsciiStrToUpper(attribute.name));
    if (match != by_folded_name.end()) attribute = *match->second;
    size += GetEntrySize(attribute);
    if (size > max_size) break;  // Neither this entry nor a later one is sent.
  }
  return selected;
}

}  // namespace

Result<Attributes> ParseAttributeList(std::string_view bytes) {
  return ParseEntries<FullEntry>(bytes);
}

Task<Result<std::uint32_t>> QueryAttributeListSize(Exchange& exchange) {
  const auto attributes = co_await exchange.CallOnHandle(&FileService::QueryClientAttributes);
  if (!attributes && attributes.error() != Status::kAccessDenied)
    co_return Fail(attributes.error());
  std::size_t size = 0;
  if (attributes) {
    for (const ClientAttribute& attribute : *attributes) size += AlignTo4(GetEntrySize(attribute));
  }
  co_return ToLe32(size);
}

Task<Status> QueryAttributeList(Exchange& exchange, const QueryInfoRequest& request,
                                std::string& output) {
  const auto names = ReadBytes(exchange.message, request.input_offset, request.input_size);
  if (!names) co_return Status::kInvalidParameter;
  auto attributes = co_await exchange.CallOnHandle(&FileService::QueryClientAttributes);
  if (!attributes) co_return attributes.error();
  if (attributes->empty()) co_return kNoEasOnFile;
  OpenState* const open = exchange.FindOpen();
  if (open == nullptr) co_return Status::kFileClosed;

  // Linux and smbclient query a whole list without the restart flag, so only a scan by single
  // entries continues from the previous request.
  std::size_t index = 0;
  const bool is_single_entry = (request.flags & kSingleEntry) != 0;
  if (!names->empty()) {
    attributes = SelectAttributes(*attributes, *names, request.max_output_size);
    if (!attributes) co_return attributes.error();
  } else if ((request.flags & kHasIndex) != 0) {
    index = request.additional_information - std::size_t{1};
  } else if (is_single_entry && (request.flags & kRestartScan) == 0) {
    index = open->next_attribute_index;
  }
  if (index >= attributes->size()) co_return kNoMoreEas;
  const auto requested =
      std::span(*attributes).subspan(index, is_single_entry ? 1 : std::dynamic_extent);
  const std::size_t count = EncodeEntries(requested, request.max_output_size, output);
  open->next_attribute_index = ToLe32(index + count);
  if (count == requested.size()) co_return Status::kSuccess;
  co_return count == 0 ? kBufferTooSmall : kBufferOverflow;
}

Task<Status> SetAttributeList(Exchange& exchange, std::span<const ClientAttribute> attributes) {
  const Status status =
      co_await exchange.CallOnHandle(&FileService::SetClientAttributes, attributes);
  co_return status == Status::kNotSupported ? kEasNotSupported : status;
}

}  // namespace godwit::frontend::smb
