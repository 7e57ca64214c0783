#include "frontend/smb/commands/security_descriptor.h"

#include "access/access_check.h"

namespace godwit::frontend::smb {
namespace {

using access::DescriptorParts;
using files::FileService;

constexpr std::uint32_t kBackupInformation = 0x10000;  // All parts.

DescriptorParts GetParts(std::uint32_t information) {
  if ((information & kBackupInformation) != 0) return DescriptorParts::kAll;
  return static_cast<DescriptorParts>(information & ToInteger(DescriptorParts::kAll));
}

}  // namespace

Task<Result<std::string>> QuerySecurityInformation(Exchange& exchange, std::uint32_t information) {
  const DescriptorParts parts = GetParts(information);
  const auto handle = exchange.GetHandleInfo();
  if (!handle) co_return Fail(handle.error());
  if (!HasAll(handle->access, GetRightsToQuery(parts))) co_return Fail(Status::kAccessDenied);
  if (parts == DescriptorParts::kNone) co_return access::EncodeDescriptor({}, parts);
  const auto descriptor = co_await exchange.CallOnHandle(&FileService::QueryDescriptor);
  if (!descriptor) co_return Fail(descriptor.error());
  // The entries that a large POSIX ACL implies can exceed the size field of an ACL.
  if (HasAny(parts, DescriptorParts::kDacl) && !CanEncode(**descriptor))
    co_return Fail(Status::kInsufficientResources);
  co_return EncodeDescriptor(**descriptor, parts);
}

Task<Status> SetSecurityInformation(Exchange& exchange, std::uint32_t information,
                                    std::string_view descriptor) {
  auto update = access::DecodeDescriptor(descriptor);
  if (!update) co_return Status::kInvalidParameter;
  // Clients name the owner and the group even if they supply neither.
  const std::uint32_t supplied_parts =
      ToInteger(update->parts | DescriptorParts::kDacl | DescriptorParts::kSacl);
  update->parts = static_cast<DescriptorParts>(ToInteger(GetParts(information)) & supplied_parts);
  co_return co_await exchange.GetCoreSession().GetOperations().SetDescriptor(
      *exchange.chain.handle_id, *std::move(update));
}

}  // namespace godwit::frontend::smb
