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
  // Distinguishes the files that have had one inode number, on storage without birth times. Unlike
  // the creation time, no file passes it on with its name. Zero for a file of another creator.
  std::uint64_t generation = 0;

  friend bool operator==(const DosAttribute&, const DosAttribute&) = default;
};

std::optional<DosAttribute> DecodeDosAttribute(std::string_view bytes);

// Returns version 3, which every Samba since 3.5 reads.
std::string EncodeDosAttribute(const DosAttribute& attribute);

}  // namespace godwit::access
