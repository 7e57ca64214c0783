#include "frontend/witness/endpoint_mapper.h"

#include <boost/endian/arithmetic.hpp>

#include "base/wire_structure.h"
#include "frontend/rpc/ndr.h"

namespace godwit::frontend::witness {
namespace {

using std::string_view_literals::operator""sv;

constexpr std::uint16_t kMapOperation = 3;
constexpr std::uint32_t kNotRegistered = 0x16C9A0D6;
constexpr std::size_t kHandleIntegerCount = 5;

// The floors of a tower (C706, appendix L), up to the values of the last two.
constexpr std::string_view kFloorCount = "\x05\0"sv;
constexpr std::string_view kWitnessFloor =
    "\x13\0\x0D\x74\xC0\xD8\xCC\xE5\xD0\x40\x4A\x92\xB4\xD0\x74\xFA\xA6\xBA\x28\x01\0\x02\0\x01\0"sv;
constexpr std::string_view kNdrFloor =
    "\x13\0\x0D\x04\x5D\x88\x8A\xEB\x1C\xC9\x11\x9F\xE8\x08\0\x2B\x10\x48\x60\x02\0\x02\0\0\0"sv;
constexpr std::string_view kConnectionFloor = "\x01\0\x0B\x02\0\0\0"sv;
constexpr std::string_view kPortFloor = "\x01\0\x07\x02\0"sv;
// A client uses the address at which it has reached the mapper.
constexpr std::string_view kAddressFloor = "\x01\0\x09\x04\0\0\0\0\0"sv;
constexpr std::size_t kInterfaceSize = 21;  // Of kWitnessFloor, without the minor version.

}  // namespace

rpc::CallResult CallEndpointMapper(std::uint16_t operation, std::string_view arguments,
                                   const platform::Endpoint& endpoint) {
  if (operation != kMapOperation) return Fail(rpc::Fault::kUnknownOperation);
  const auto max_count = ReadStructure<Le32>(arguments, (arguments.size() - 1) / 4 * 4);
  if (!max_count) return Fail(rpc::Fault::kBadStubData);
  const bool is_found = *max_count > 0 && arguments.find(kWitnessFloor.substr(0, kInterfaceSize)) !=
                                              std::string::npos;
  rpc::NdrWriter writer;
  for (std::size_t index = 0; index < kHandleIntegerCount; ++index) writer.WriteInteger(0);
  const std::uint32_t count = is_found ? 1 : 0;
  for (const std::uint32_t field : {count, max_count->value(), 0U, count})
    writer.WriteInteger(field);
  if (is_found) {
    std::string tower(kFloorCount);
    tower.append(kWitnessFloor).append(kNdrFloor).append(kConnectionFloor).append(kPortFloor);
    tower.append(GetBytes(boost::endian::big_uint16_t(endpoint.GetPort()))).append(kAddressFloor);
    writer.WritePointer();
    writer.WriteInteger(static_cast<std::uint32_t>(tower.size()));
    writer.WriteByteArray(tower);
  }
  writer.WriteInteger(is_found ? 0 : kNotRegistered);
  return writer.TakeBytes();
}

}  // namespace godwit::frontend::witness
