#pragma once

// The valid DCE/RPC PDUs around a fuzzer's input.

#include <array>
#include <string>

#include "base/ids.h"
#include "base/wire_structure.h"
#include "frontend/rpc/pipe.h"

namespace godwit::frontend::rpc {

inline constexpr char kRequestPdu = 0;
inline constexpr char kBindPdu = 11;
inline constexpr char kThirdLegPdu = 16;
inline constexpr std::uint8_t kWholePdu = 3;  // The flags of the first and the last fragment.

// `body` ends with a token of `token_size` bytes.
inline std::string MakePdu(char type, std::uint8_t flags, const std::string& body,
                           std::size_t token_size = 0) {
  std::string pdu{5, 0, type, static_cast<char>(flags), 0x10, 0, 0, 0};
  AppendStructure(pdu, std::array{ToLe16(16 + body.size()), ToLe16(token_size)});
  return pdu.append(4, '\0').append(body);
}

inline std::string MakeBindBody(Service service) {
  using std::string_literals::operator""s;
  const std::array interfaces = {
      "\xC8\x4F\x32\x4B\x70\x16\xD3\x01\x12\x78\x5A\x47\xBF\x6E\xE1\x88\x03\0\0\0"s,
      "\x78\x57\x34\x12\x34\x12\xCD\xAB\xEF\x00\x01\x23\x45\x67\x89\xAB\0\0\0\0"s,
      "\x6A\x28\x19\x39\x0C\xB1\xD0\x11\x9B\xA8\x00\xC0\x4F\xD9\x2E\xF5\0\0\0\0"s,
      "\x98\xD0\xFF\x6B\x12\xA1\x10\x36\x98\x33\x46\xC3\xF8\x7E\x34\x5A\x01\0\0\0"s,
      "\x08\x83\xAF\xE1\x1F\x5D\xC9\x11\x91\xA4\x08\x00\x2B\x14\xA0\xFA\x03\0\0\0"s,
      "\x74\xC0\xD8\xCC\xE5\xD0\x40\x4A\x92\xB4\xD0\x74\xFA\xA6\xBA\x28\x01\0\x01\0"s};
  return "\0\0\0\0\0\0\0\0\1\0\0\0\0\0\1\0"s + interfaces.at(ToInteger(service)) +
         "\x04\x5D\x88\x8A\xEB\x1C\xC9\x11\x9F\xE8\x08\x00\x2B\x10\x48\x60\x02\0\0\0"s;
}

inline std::string MakeRequestBody(std::uint16_t operation, const std::string& arguments) {
  return std::string(6, '\0').append(GetBytes(Le16(operation))).append(arguments);
}

}  // namespace godwit::frontend::rpc
