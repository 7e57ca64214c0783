#include "frontend/native/acl_operations.h"

#include <fmt/format.h>

#include "access/principal_names.h"

namespace godwit::frontend::native {
namespace {

using access::AccessMask;
using access::Ace;
using access::AceType;
using access::DescriptorParts;
using access::IdentityMap;
using access::SecurityDescriptor;
using files::FileService;
using sessions::TreeId;

constexpr std::size_t kMaxQuotedSize = 256;
constexpr int kMaxEntryCount = 4096;  // More than any DACL can hold.

void EncodePrincipal(const IdentityMap& identities, const access::Sid& sid,
                     proto::Principal& message) {
  message.set_sid(FormatSid(sid));
  message.set_name(FindPrincipalName(identities, sid).value_or(""));
}

void EncodeEntry(const IdentityMap& identities, const Ace& ace, proto::AclEntry& message) {
  EncodePrincipal(identities, ace.sid, *message.mutable_principal());
  message.set_is_denying(ace.IsDenying());
  // A conditional grant never applies.
  message.set_access(
      ace.type == AceType::kConditionalAllow ? 0 : ToInteger(MapGenericRights(ace.access)));
  message.set_flags(ace.flags);
}

Result<access::Sid, std::string> DecodePrincipal(const IdentityMap& identities,
                                                 const proto::Principal& message) {
  const std::string_view text = message.sid().empty() ? message.name() : message.sid();
  if (const auto sid = ResolvePrincipal(identities, text)) return *sid;
  return Fail(fmt::format("principal={:?} is unknown; expected a user, a group or a SID",
                          text.substr(0, kMaxQuotedSize)));
}

Result<Ace, std::string> DecodeEntry(const IdentityMap& identities,
                                     const proto::AclEntry& message) {
  constexpr std::uint32_t kValidFlags =
      Ace::kInheritable | Ace::kNoPropagate | Ace::kInheritOnly | Ace::kInherited;
  const AccessMask access = MapGenericRights(AccessMask{message.access()});
  if (!HasAll(AccessMask::kFileAll, access) || (message.flags() & ~kValidFlags) != 0) {
    return Fail(fmt::format(
        "access={:#x} or flags={:#x} is invalid; expected only bits of {:#x} and {:#x}",
        message.access(), message.flags(), ToInteger(AccessMask::kFileAll), kValidFlags));
  }
  return DecodePrincipal(identities, message.principal()).map([&](const access::Sid& sid) {
    return Ace{message.is_denying() ? AceType::kDeny : AceType::kAllow,
               static_cast<std::uint8_t>(message.flags()), access, sid};
  });
}

Result<access::DescriptorUpdate, std::string> DecodeUpdate(const IdentityMap& identities,
                                                           const proto::SetAclRequest& request) {
  access::DescriptorUpdate update;
  SecurityDescriptor& values = update.values;
  if (request.has_owner()) {
    const auto owner = DecodePrincipal(identities, request.owner());
    if (!owner) return Fail(owner.error());
    values.owner = *owner;
    update.parts = DescriptorParts::kOwner;
  }
  if (!request.has_dacl()) return update;

  update.parts = update.parts | DescriptorParts::kDacl;
  values.control = request.dacl().inherits()
                       ? SecurityDescriptor::kDaclControl & ~SecurityDescriptor::kDaclProtected
                       : SecurityDescriptor::kDaclControl;
  values.dacl.emplace();
  for (int index = 0; index < std::min(request.dacl().entries_size(), kMaxEntryCount); ++index) {
    auto ace = DecodeEntry(identities, request.dacl().entries(index));
    if (!ace) return Fail(ace.error());
    values.dacl->push_back(*std::move(ace));
  }
  if (CanEncode(values)) return update;
  return Fail(fmt::format("entry_count={} is too large; a DACL has at most 65,535 bytes",
                          request.dacl().entries_size()));
}

}  // namespace

Task<Status> GetAcl(sessions::Session& session, Exchange& exchange) {
  const proto::GetAclRequest& request = exchange.GetRequest().get_acl();
  const auto result = co_await session.CallOnTree(
      TreeId{request.tree_id()}, &FileService::QueryPathDescriptor, request.path());
  if (!result) co_return result.error();
  const SecurityDescriptor& descriptor = **result;
  const IdentityMap& identities = session.GetIdentityMap();
  proto::Acl& response = *exchange.GetResponse().mutable_acl();
  if (descriptor.owner) EncodePrincipal(identities, *descriptor.owner, *response.mutable_owner());
  if (descriptor.group) EncodePrincipal(identities, *descriptor.group, *response.mutable_group());
  response.set_is_protected(descriptor.HasControl(SecurityDescriptor::kDaclProtected));
  for (const Ace& ace : GetEffectiveDacl(descriptor)) {
    EncodeEntry(identities, ace, *response.add_entries());
  }
  co_return Status::kSuccess;
}

Task<Status> SetAcl(sessions::Session& session, Exchange& exchange) {
  const proto::SetAclRequest& request = exchange.GetRequest().set_acl();
  auto update = DecodeUpdate(session.GetIdentityMap(), request);
  if (!update) {
    exchange.GetResponse().set_error_message(std::move(update.error()));
    co_return Status::kInvalidParameter;
  }
  co_return co_await session.CallOnTree(TreeId{request.tree_id()}, &FileService::SetPathDescriptor,
                                        request.path(), *std::move(update),
                                        request.dacl().inherits());
}

}  // namespace godwit::frontend::native
