#include "frontend/rpc/net_api.h"

#include <span>

#include "base/ids.h"

namespace godwit::frontend::rpc {
namespace {

// The referents follow the last structure.
void WriteStructures(NdrWriter& writer, std::span<const Structure> structures) {
  for (const Structure& structure : structures) {
    for (const Field& field : structure) {
      if (const auto* integer = std::get_if<std::uint32_t>(&field)) {
        writer.WriteInteger(*integer);
      } else {
        writer.WritePointer(!std::holds_alternative<std::nullptr_t>(field));
      }
    }
  }
  for (const Structure& structure : structures) {
    for (const Field& field : structure) {
      if (const auto* text = std::get_if<std::string>(&field)) writer.WriteString(*text);
      if (const auto* array = std::get_if<ByteArray>(&field)) writer.WriteByteArray(array->bytes);
    }
  }
}

NetError GetError(const StructureList& structures) {
  return structures ? NetError::kSuccess : structures.error();
}

// The union has no pointer for an unknown level.
void WriteUnion(NdrWriter& writer, std::uint32_t level, const StructureList& structures) {
  writer.WriteInteger(level);
  if (GetError(structures) != NetError::kInvalidLevel) writer.WritePointer(structures.has_value());
}

}  // namespace

std::string ReadOptionalString(NdrReader& reader) {
  return reader.ReadPointer() ? reader.ReadString() : "";
}

std::string ReadComputerName(NdrReader& reader) {
  const std::string name = ReadOptionalString(reader);
  return name.substr(name.find_last_of('\\') + 1);
}

Enumeration ReadEnumeration(NdrReader& reader) {
  Enumeration request{.level = reader.ReadInteger()};
  reader.SkipIntegers(1);  // The union's discriminant repeats the level.
  if (reader.ReadPointer()) {
    reader.SkipIntegers(1);  // The container's count and its array, which are empty in a request.
    if (reader.ReadPointer()) reader.SkipIntegers(1);
  }
  reader.SkipIntegers(1);  // PreferedMaximumLength.
  request.has_resume_handle = reader.ReadPointer();
  return request;
}

std::string EncodeEnumeration(const Enumeration& request, const StructureList& structures) {
  NdrWriter writer;
  const auto count = static_cast<std::uint32_t>(structures ? structures->size() : 0);
  writer.WriteInteger(request.level);
  WriteUnion(writer, request.level, structures);
  if (structures) {
    writer.WriteInteger(count);
    writer.WritePointer();
    writer.WriteInteger(count);
    WriteStructures(writer, *structures);
  }
  writer.WriteInteger(count);
  writer.WritePointer(request.has_resume_handle);
  if (request.has_resume_handle) writer.WriteInteger(0);
  writer.WriteInteger(ToInteger(GetError(structures)));
  return writer.TakeBytes();
}

std::string EncodeInformation(std::uint32_t level, const StructureList& structures) {
  NdrWriter writer;
  WriteUnion(writer, level, structures);
  if (structures) WriteStructures(writer, *structures);
  writer.WriteInteger(ToInteger(GetError(structures)));
  return writer.TakeBytes();
}

std::string EncodeError(NetError error) {
  NdrWriter writer;
  writer.WriteInteger(ToInteger(error));
  return writer.TakeBytes();
}

}  // namespace godwit::frontend::rpc
