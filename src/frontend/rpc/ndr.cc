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

std::uint16_t NdrReader::ReadShortInteger() {
  return ReadStructure<Le16>(TakeBytes(sizeof(Le16))).value_or(0);
}

std::string NdrReader::ReadString() {
  auto text = DecodeUtf16(TakeCodeUnits());
  has_failed_ |= !text;
  if (has_failed_) return "";
  if (text->ends_with('\0')) text->pop_back();
  return std::move(*text);
}

bool NdrReader::ReadStringHeader() {
  SkipIntegers(1);  // The string repeats these two sizes.
  return ReadPointer();
}

access::Sid NdrReader::ReadSid() {
  constexpr std::size_t kHeaderSize = 8;
  const std::size_t count = ReadInteger();
  const auto sid = access::DecodeSid(TakeBytes(kHeaderSize + count * sizeof(Le32)));
  has_failed_ |= !sid || sid->GetSubauthorities().size() != count;
  return has_failed_ ? access::Sid() : *sid;
}

std::size_t NdrReader::ReadCount(std::size_t min_element_size) {
  const std::size_t count = ReadInteger();
  has_failed_ |= !ReadBytes(bytes_, offset_, count * min_element_size);
  return has_failed_ ? 0 : count;
}

void NdrReader::SkipIntegers(std::size_t count) {
  offset_ = AlignTo4(offset_);
  TakeBytes(count * sizeof(Le32));
}

std::string_view NdrReader::TakeCodeUnits() {
  const std::uint32_t max_count = ReadInteger();
  const std::uint32_t first_index = ReadInteger();
  const std::uint32_t count = ReadInteger();
  has_failed_ |= first_index != 0 || count > max_count;
  return TakeBytes(std::size_t{2} * count);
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
  WriteCodeUnits(EncodeUtf16(text).append(2, '\0'));
}

void NdrWriter::WriteStringHeader(std::string_view text) {
  const auto size = static_cast<std::uint32_t>(EncodeUtf16(text).size());
  WriteInteger(size << 16 | size);
  WritePointer();
}

void NdrWriter::WriteCountedString(std::string_view text) { WriteCodeUnits(EncodeUtf16(text)); }

void NdrWriter::WriteSid(const access::Sid& sid) {
  WriteInteger(static_cast<std::uint32_t>(sid.GetSubauthorities().size()));
  AppendSid(bytes_, sid);
}

void NdrWriter::WriteByteArray(std::string_view bytes) {
  WriteInteger(static_cast<std::uint32_t>(bytes.size()));
  bytes_ += bytes;
}

void NdrWriter::WriteCodeUnits(std::string_view code_units) {
  const auto count = static_cast<std::uint32_t>(code_units.size() / 2);
  for (const std::uint32_t field : {count, 0U, count}) WriteInteger(field);
  bytes_ += code_units;
}

}  // namespace godwit::frontend::rpc
