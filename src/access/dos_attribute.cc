#include "access/dos_attribute.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "base/parse_integer.h"
#include "base/wire_structure.h"

namespace godwit::access {
namespace {

// A value starts with the null-terminated attributes in hexadecimal, which can be empty. The old
// form ends there. The others continue with their version, twice, and with these fields.
struct Layout {
  std::size_t attributes_offset;
  std::size_t creation_time_offset;
  bool has_field_flags;  // At offset 0.
};
constexpr std::array<Layout, 5> kLayouts = {
    {{0, 24, false}, {4, 28, false}, {4, 28, true}, {4, 16, true}, {4, 8, true}}};

constexpr std::uint32_t kHasAttributes = 0x1;
constexpr std::uint32_t kHasCreationTime = 0x10;

struct DosVersion3Fields {
  Le32 field_flags;
  Le32 attributes;
  std::array<char, 20> unused_sizes{};
  Le64 creation_time;
  Le64 generation;  // Samba's change time, which it ignores without the field's flag.
};

constexpr std::size_t AlignUp(std::size_t size, std::size_t alignment) {
  return (size + alignment - 1) / alignment * alignment;
}

}  // namespace

std::optional<DosAttribute> DecodeDosAttribute(std::string_view bytes) {
  const std::string_view text = bytes.substr(0, bytes.find('\0'));
  if (text.size() + 1 >= bytes.size()) {
    const auto attributes =
        text.starts_with("0x") ? ParseInteger<std::uint32_t>(text.substr(2), 16) : std::nullopt;
    return attributes ? std::optional(DosAttribute{*attributes}) : std::nullopt;
  }
  const std::size_t version_offset = AlignUp(text.size() + 1, 2);
  const std::size_t version = ReadStructure<Le16>(bytes, version_offset).value_or(0);
  if (version < 1 || version > kLayouts.size()) return std::nullopt;
  const Layout& layout = kLayouts[version - 1];
  const std::size_t offset = AlignUp(version_offset + 2 * sizeof(Le16), 4);
  const auto creation_time = ReadStructure<Le64>(bytes, offset + layout.creation_time_offset);
  if (!creation_time) return std::nullopt;
  const bool has_creation_time =
      !layout.has_field_flags ||
      (ReadStructure<Le32>(bytes, offset).value() & kHasCreationTime) != 0;
  const auto fields = version == 3 ? ReadStructure<DosVersion3Fields>(bytes, offset) : std::nullopt;
  return DosAttribute{ReadStructure<Le32>(bytes, offset + layout.attributes_offset).value(),
                      has_creation_time ? creation_time->value() : 0,
                      fields ? fields->generation.value() : 0};
}

std::string EncodeDosAttribute(const DosAttribute& attribute) {
  std::string bytes = fmt::format("0x{:x}", attribute.attributes);
  bytes.resize(AlignUp(bytes.size() + 1, 2));
  AppendStructure(bytes, std::array<Le16, 2>{3, 3});
  bytes.resize(AlignUp(bytes.size(), 4));
  AppendStructure(
      bytes, DosVersion3Fields{.field_flags = kHasAttributes |
                                              (attribute.creation_time != 0 ? kHasCreationTime : 0),
                               .attributes = attribute.attributes,
                               .creation_time = attribute.creation_time,
                               .generation = attribute.generation});
  return bytes;
}

}  // namespace godwit::access
