#pragma once

// Message buffers, and the Windows encodings of text and time.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "base/time.h"
#include "base/wire_structure.h"

namespace godwit::frontend::smb {

using godwit::AppendStructure, godwit::GetBytes, godwit::ReadBytes, godwit::ReadStructure,
    godwit::StoreStructure;
using godwit::Le16, godwit::Le32, godwit::Le64, godwit::ToLe16, godwit::ToLe32,
    godwit::WireStructure;

// Holds a typical message without allocating. resize() does not initialize the added bytes.
using Buffer = fmt::basic_memory_buffer<char, 256>;

inline std::string_view GetBytes(const Buffer& buffer) { return {buffer.data(), buffer.size()}; }

constexpr std::size_t AlignTo8(std::size_t size) { return (size + 7) & ~std::size_t{7}; }

void PadTo8(auto& output) {
  while (output.size() % 8 != 0) output.push_back('\0');
}

// Converts UTF-16LE to UTF-8. Returns nullopt for an odd size or an unpaired surrogate.
std::optional<std::string> DecodeUtf16(std::string_view bytes);
std::string EncodeUtf16(std::string_view text);

}  // namespace godwit::frontend::smb
