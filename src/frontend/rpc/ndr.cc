#include "frontend/rpc/ndr.h"

#include "base/wire_structure.h"
#include "frontend/utf16.h"

namespace godwit::frontend::rpc {
namespace {

constexpr std::size_t AlignTo4(std::size_t size) { return (size + 3) & ~std::size_t{3}; }

}  // namespace

std::uint32_t NdrReader::ReadInteger() {
  offset_ = AlignTo4(offset_);
  return ReadStructure<Le32>(TakeBytes(sizeof(Le32))).value_or(0);
}

std::string NdrReader::ReadString() {
  const std::uint32_t max_count = ReadInteger();
  const std::uint32_t first_index = ReadInteger();
  const std::uint32_t count = ReadInteger();
  auto text = DecodeUtf16(TakeBytes(std::size_t{2} * count));
  has_failed_ |= !text || first_index != 0 || count > max_count;
  if (has_failed_) return "";
  if (text->ends_with('\0')) text->pop_back();
  return std::move(*text);
}

std::string_view NdrReader::TakeBytes(std::size_t size) {
  const auto bytes = ReadBytes(bytes_, offset_, size);
  has_failed_ |= !bytes;
  if (has_failed_) return {};
  offset_ += size;
  return *bytes;
}

void NdrWriter::WriteInteger(std::uint32_t value) {
  bytes_.resize(AlignTo4(bytes_.size()));
  AppendStructure(bytes_, Le32(value));
}

void NdrWriter::WritePointer(bool is_present) {
  WriteInteger(is_present ? ++last_referent_id_ : 0);
}

void NdrWriter::WriteString(std::string_view text) {
  const std::string code_units = EncodeUtf16(text).append(2, '\0');
  const auto count = static_cast<std::uint32_t>(code_units.size() / 2);
  for (const std::uint32_t field : {count, 0U, count}) WriteInteger(field);
  bytes_ += code_units;
}

}  // namespace godwit::frontend::rpc
