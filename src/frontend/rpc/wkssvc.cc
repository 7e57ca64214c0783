#include "frontend/rpc/wkssvc.h"

#include "frontend/rpc/net_api.h"

namespace godwit::frontend::rpc {
namespace {

enum class WorkstationOperation : std::uint16_t { kWkstaGetInfo = 0, kGetJoinInformation = 20 };

constexpr std::uint32_t kInWorkgroup = 2;
constexpr std::uint32_t kInDomain = 3;

StructureList DescribeWorkstation(std::uint32_t level, const std::string& name,
                                  const std::string& domain_name) {
  if (level == 502) return Fail(NetError::kAccessDenied);  // Tuning parameters of Windows.
  if (level < 100 || level > 102) return Fail(NetError::kInvalidLevel);
  Structure fields{kWindowsNtPlatform, name, domain_name, kMajorVersion, 0U};
  if (level >= 101) fields.emplace_back(/*lan_root=*/nullptr);
  if (level == 102) fields.emplace_back(/*interactive_user_count=*/0U);
  return std::vector<Structure>{std::move(fields)};
}

}  // namespace

CallResult CallWorkstationService(std::uint16_t operation, std::string_view arguments,
                                  const std::optional<identity::JoinedDomain>& domain) {
  NdrReader reader(arguments);
  const std::string name = ReadComputerName(reader);
  const std::string domain_name(domain ? domain->name : identity::kWorkgroupName);
  if (WorkstationOperation{operation} == WorkstationOperation::kGetJoinInformation) {
    NdrWriter writer;
    writer.WritePointer();
    writer.WriteString(domain_name);
    writer.WriteInteger(domain ? kInDomain : kInWorkgroup);
    return writer.TakeBytes() + EncodeError(NetError::kSuccess);
  }
  if (WorkstationOperation{operation} != WorkstationOperation::kWkstaGetInfo)
    return Fail(Fault::kUnknownOperation);
  const std::uint32_t level = reader.ReadInteger();
  if (reader.HasFailed()) return Fail(Fault::kBadStubData);
  return EncodeInformation(level, DescribeWorkstation(level, name, domain_name));
}

}  // namespace godwit::frontend::rpc
