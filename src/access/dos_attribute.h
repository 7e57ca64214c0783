#pragma once

// The value of Samba's extended attribute user.DOSATTRIB: its old text form, and versions 1 to 5.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace godwit::access {

struct DosAttribute {
  std::uint32_t attributes = 0;     // MS-FSCC 2.6.
  std::uint64_t creation_time = 0;  // A FILETIME, or zero if none is stored.

  friend bool operator==(const DosAttribute&, const DosAttribute&) = default;
};

std::optional<DosAttribute> DecodeDosAttribute(std::string_view bytes);

// Returns version 3, which every Samba since 3.5 reads.
std::string EncodeDosAttribute(const DosAttribute& attribute);

}  // namespace godwit::access
