#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace godwit::frontend {

// Converts UTF-16LE to UTF-8. Returns nullopt for an odd size or an unpaired surrogate.
std::optional<std::string> DecodeUtf16(std::string_view bytes);
std::string EncodeUtf16(std::string_view text);

}  // namespace godwit::frontend
