#include "frontend/native/acl_operations.h"

#include <map>

#include <fmt/format.h>

#include "access/membership_condition.h"
#include "identity/principal_lookup.h"
#include "namespace/transactions/move_counter.h"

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
  for (proto::AclEntry& entry : *acl.mutable_entries()) {
    messages.push_back(entry.mutable_principal());
    for (proto::Principal& principal : *entry.mutable_required_principals())
      messages.push_back(&principal);
  }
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
  message.set_flags(ace.flags);
  const std::uint32_t access = ToInteger(MapGenericRights(ace.access));
  if (ace.type != AceType::kConditionalAllow) return message.set_access(access);
  // A client that knows no conditions must not copy this as an unconditional grant.
  const auto sids = access::GetRequiredSids(ace);
  if (!sids) return;
  message.set_conditional_access(access);
  for (const access::Sid& sid : *sids) message.add_required_principals()->set_sid(FormatSid(sid));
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
  std::set<access::Sid> required_sids;
  for (const proto::Principal& principal : message.required_principals()) {
    const auto sid = access::ParseSid(principal.sid());
    if (!sid || message.is_denying() || message.access() != 0)
      return Fail("required_principals is invalid; expected SIDs, and a grant with access=0");
    required_sids.insert(*sid);
  }
  const std::uint32_t mask =
      required_sids.empty() ? message.access() : message.conditional_access();
  const AccessMask access = MapGenericRights(AccessMask{mask});
  if (!HasAll(AccessMask::kFileAll, access) || (message.flags() & ~kValidFlags) != 0) {
    return Fail(
        fmt::format("access={:#x} or flags={:#x} is invalid; expected only bits of {:#x} and {:#x}",
                    mask, message.flags(), ToInteger(AccessMask::kFileAll), kValidFlags));
  }
  return DecodePrincipal(principals, message.principal()).map([&](const access::Sid& sid) {
    Ace ace = access::MakeGrant(sid, required_sids, access);
    if (message.is_denying()) ace.type = AceType::kDeny;
    ace.flags = static_cast<std::uint8_t>(message.flags());
    return ace;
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
  if (request.dacl().keeps_limit()) values.control |= SecurityDescriptor::kDaclLimitsDescendants;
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

Task<Status> CountMoves(sessions::Session& session, Exchange& exchange) {
  const proto::GetAclRequest& request = exchange.GetRequest().get_acl();
  const auto counts = co_await session.GetOperations().CallOnTree(
      TreeId{request.tree_id()}, &FileService::CountMoves, request.path());
  if (!counts) co_return counts.error();
  proto::MoveCounts& response = *exchange.GetResponse().mutable_acl()->mutable_move_counts();
  response.set_generation(ToInteger(counts->generation));
  response.set_started_count(counts->started_count);
  response.set_completed_count(counts->completed_count);
  co_return Status::kSuccess;
}

}  // namespace

Task<Status> GetAcl(sessions::Session& session, Exchange& exchange) {
  const proto::GetAclRequest& request = exchange.GetRequest().get_acl();
  if (request.counts_moves()) co_return co_await CountMoves(session, exchange);
  const auto result = co_await session.GetOperations().CallOnTree(
      TreeId{request.tree_id()}, &FileService::QueryPathDescriptor, request.path());
  if (!result) co_return result.error();
  const SecurityDescriptor& descriptor = **result;
  proto::Acl& response = *exchange.GetResponse().mutable_acl();
  if (descriptor.owner) response.mutable_owner()->set_sid(FormatSid(*descriptor.owner));
  if (descriptor.group) response.mutable_group()->set_sid(FormatSid(*descriptor.group));
  response.set_is_protected(descriptor.HasControl(SecurityDescriptor::kDaclProtected));
  response.set_limits_descendants(
      descriptor.HasControl(SecurityDescriptor::kDaclLimitsDescendants));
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
  co_return co_await session.GetOperations().SetPathDescriptor(
      TreeId{request.tree_id()}, request.path(), *std::move(update), request.dacl().inherits());
}

}  // namespace godwit::frontend::native
