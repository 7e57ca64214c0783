#include "frontend/rpc/dssetup.h"

#include "frontend/rpc/ndr.h"

namespace godwit::frontend::rpc {

CallResult CallDirectorySetup(std::uint16_t operation, std::string_view arguments,
                              const std::optional<identity::JoinedDomain>& domain) {
  constexpr std::uint16_t kGetPrimaryDomainInformation = 0;
  constexpr std::uint32_t kBasicLevel = 1;
  constexpr std::uint32_t kStandaloneServerRole = 2;
  constexpr std::uint32_t kMemberServerRole = 3;
  constexpr std::uint32_t kInvalidParameter = 87;
  if (operation != kGetPrimaryDomainInformation) return Fail(Fault::kUnknownOperation);
  NdrReader reader(arguments);
  const bool is_basic = reader.ReadShortInteger() == kBasicLevel;
  if (reader.HasFailed()) return Fail(Fault::kBadStubData);

  NdrWriter writer;
  writer.WritePointer(is_basic);
  if (is_basic) {
    writer.WriteInteger(kBasicLevel);
    writer.WriteInteger(domain ? kMemberServerRole : kStandaloneServerRole);
    writer.WriteInteger(0);  // No flag announces a GUID.
    for (const bool has_name : {true, domain.has_value(), domain.has_value()}) {
      writer.WritePointer(has_name);
    }
    for (int index = 0; index < 4; ++index) writer.WriteInteger(0);  // The GUID.
    writer.WriteString(domain ? domain->name : identity::kWorkgroupName);
    if (domain) {
      writer.WriteString(domain->dns_name);
      writer.WriteString(domain->forest_name);
    }
  }
  writer.WriteInteger(is_basic ? 0 : kInvalidParameter);
  return writer.TakeBytes();
}

}  // namespace godwit::frontend::rpc
