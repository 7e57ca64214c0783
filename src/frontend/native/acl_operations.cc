#include "frontend/native/acl_operations.h"

#include <map>

#include <fmt/format.h>

#include "identity/principal_lookup.h"

namespace godwit::frontend::native {
namespace {

using access::AccessMask;
using access::Ace;
using access::AceType;
using access::DescriptorParts;
using access::SecurityDescriptor;
using files::FileService;
using sessions::TreeId;

constexpr std::size_t kMaxQuotedSize = 256;
constexpr int kMaxEntryCount = 4096;  // More than any DACL can hold.

// By the text that a message has for each.
using PrincipalMap = std::map<std::string, identity::Principal>;

const std::string& GetText(const proto::Principal& message) {
  return message.sid().empty() ? message.name() : message.sid();
}

Task<PrincipalMap> FindPrincipals(const sessions::Session& session,
                                  std::vector<std::string> texts) {
  identity::PrincipalList principals = co_await session.GetPrincipalLookup().FindPrincipals(texts);
  PrincipalMap found;
  for (std::size_t index = 0; index < texts.size(); ++index) {
    if (principals[index]) found.emplace(std::move(texts[index]), *std::move(principals[index]));
  }
  co_return found;
}

Task<> AddNames(const sessions::Session& session, proto::Acl& acl) {
  std::vector<proto::Principal*> messages;
  if (acl.has_owner()) messages.push_back(acl.mutable_owner());
  if (acl.has_group()) messages.push_back(acl.mutable_group());
  for (proto::AclEntry& entry : *acl.mutable_entries())
    messages.push_back(entry.mutable_principal());
  std::vector<std::string> sids(messages.size());
  std::ranges::transform(messages, sids.begin(), &proto::Principal::sid);
  PrincipalMap principals = co_await FindPrincipals(session, std::move(sids));
  for (proto::Principal* message : messages) message->set_name(principals[message->sid()].name);
}

std::vector<std::string> ListNames(const proto::SetAclRequest& request) {
  std::vector<std::string> names;
  if (request.has_owner()) names.push_back(GetText(request.owner()));
  for (int index = 0; index < std::min(request.dacl().entries_size(), kMaxEntryCount); ++index) {
    names.push_back(GetText(request.dacl().entries(index).principal()));
  }
  std::erase_if(names, access::ParseSid);
  return names;
}

void EncodeEntry(const Ace& ace, proto::AclEntry& message) {
  message.mutable_principal()->set_sid(FormatSid(ace.sid));
  message.set_is_denying(ace.IsDenying());
  // A conditional grant never applies.
  message.set_access(
      ace.type == AceType::kConditionalAllow ? 0 : ToInteger(MapGenericRights(ace.access)));
  message.set_flags(ace.flags);
}

Result<access::Sid, std::string> DecodePrincipal(const PrincipalMap& principals,
                                                 const proto::Principal& message) {
  const std::string& text = GetText(message);
  if (const auto sid = access::ParseSid(text)) return *sid;
  if (const auto entry = principals.find(text); entry != principals.end()) return entry->second.sid;
  return Fail(fmt::format("principal={:?} is unknown; expected a user, a group or a SID",
                          text.substr(0, kMaxQuotedSize)));
}

Result<Ace, std::string> DecodeEntry(const PrincipalMap& principals,
                                     const proto::AclEntry& message) {
  constexpr std::uint32_t kValidFlags =
      Ace::kInheritable | Ace::kNoPropagate | Ace::kInheritOnly | Ace::kInherited;
  const AccessMask access = MapGenericRights(AccessMask{message.access()});
  if (!HasAll(AccessMask::kFileAll, access) || (message.flags() & ~kValidFlags) != 0) {
    return Fail(fmt::format(
        "access={:#x} or flags={:#x} is invalid; expected only bits of {:#x} and {:#x}",
        message.access(), message.flags(), ToInteger(AccessMask::kFileAll), kValidFlags));
  }
  return DecodePrincipal(principals, message.principal()).map([&](const access::Sid& sid) {
    return Ace{message.is_denying() ? AceType::kDeny : AceType::kAllow,
               static_cast<std::uint8_t>(message.flags()), access, sid};
  });
}

Result<access::DescriptorUpdate, std::string> DecodeUpdate(const PrincipalMap& principals,
                                                           const proto::SetAclRequest& request) {
  access::DescriptorUpdate update;
  SecurityDescriptor& values = update.values;
  if (request.has_owner()) {
    const auto owner = DecodePrincipal(principals, request.owner());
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
    auto ace = DecodeEntry(principals, request.dacl().entries(index));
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
  proto::Acl& response = *exchange.GetResponse().mutable_acl();
  if (descriptor.owner) response.mutable_owner()->set_sid(FormatSid(*descriptor.owner));
  if (descriptor.group) response.mutable_group()->set_sid(FormatSid(*descriptor.group));
  response.set_is_protected(descriptor.HasControl(SecurityDescriptor::kDaclProtected));
  for (const Ace& ace : GetEffectiveDacl(descriptor)) {
    EncodeEntry(ace, *response.add_entries());
  }
  co_await AddNames(session, response);
  co_return Status::kSuccess;
}

Task<Status> SetAcl(sessions::Session& session, Exchange& exchange) {
  const proto::SetAclRequest& request = exchange.GetRequest().set_acl();
  auto update = DecodeUpdate(co_await FindPrincipals(session, ListNames(request)), request);
  if (!update) {
    exchange.GetResponse().set_error_message(std::move(update.error()));
    co_return Status::kInvalidParameter;
  }
  co_return co_await session.SetPathDescriptor(TreeId{request.tree_id()}, request.path(),
                                               *std::move(update), request.dacl().inherits());
}

}  // namespace godwit::frontend::native
