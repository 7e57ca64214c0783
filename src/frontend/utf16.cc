#include "frontend/utf16.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "base/wire_structure.h"

namespace godwit::frontend {

std::optional<std::string> DecodeUtf16(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  if (bytes.size() % 2 != 0) return std::nullopt;
  const auto* code_unit = reinterpret_cast<const Le16*>(bytes.data());
  const Le16* const end = code_unit + bytes.size() / 2;
  // Most texts are ASCII throughout.
  const Le16* const ascii_end =
      std::find_if(code_unit, end, [](Le16 unit) { return unit >= 0x80; });
  std::string text(static_cast<std::size_t>(ascii_end - code_unit), '\0');
  std::transform(code_unit, ascii_end, text.begin(),
                 [](Le16 unit) { return static_cast<char>(unit.value()); });
  code_unit = ascii_end;
  while (code_unit != end) {
    const utf::code_point code_point = utf::utf_traits<char16_t>::decode(code_unit, end);
    if (code_point == utf::illegal || code_point == utf::incomplete) return std::nullopt;
    utf::utf_traits<char>::encode(code_point, std::back_inserter(text));
  }
  return text;
}

std::string EncodeUtf16(std::string_view text) {
  auto code_units =
      boost::locale::conv::utf_to_utf<char16_t>(text.data(), text.data() + text.size());
  for (char16_t& code_unit : code_units) boost::endian::native_to_little_inplace(code_unit);
  return {reinterpret_cast<const char*>(code_units.data()), 2 * code_units.size()};
}

}  // namespace godwit::frontend
