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
#include "frontend/utf16.h"

namespace godwit::frontend::smb {

using frontend::DecodeUtf16, frontend::EncodeUtf16;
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

}  // namespace godwit::frontend::smb
