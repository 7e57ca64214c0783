#include "frontend/rpc/lsarpc.h"

#include <algorithm>
#include <vector>

#include "access/access_check.h"
#include "access/principal_names.h"
#include "base/ids.h"
#include "frontend/rpc/ndr.h"
#include "identity/names.h"

namespace godwit::frontend::rpc {
namespace {

using identity::Principal;
using identity::PrincipalList;
using identity::PrincipalType;

enum class LsaOperation : std::uint16_t {
  kClose = 0,
  kOpenPolicy = 6,
  kQueryPolicy = 7,
  kLookUpNames = 14,
  kLookUpSids = 15,
  kOpenPolicy2 = 44,
  kGetUserName = 45,
  kQueryPolicy2 = 46,
  kLookUpSids2 = 57,
  kLookUpNames2 = 58,
  kLookUpNames3 = 68,
  kOpenPolicy3 = 130,
};

// NTSTATUS codes.
constexpr std::uint32_t kSomeNotMapped = 0x00000107;
constexpr std::uint32_t kNoneMapped = 0xC0000073;

constexpr std::size_t kHandleIntegerCount = 5;
constexpr std::size_t kMaxLookupCount = 1000;
constexpr std::uint32_t kNoDomainIndex = UINT32_MAX;

// The only domain that is itself a principal here.
constexpr access::Sid kBuiltinSid = access::kUsersSid.GetDomain();

struct QualifiedName {
  std::string domain;
  std::string name;
};

QualifiedName SplitName(const std::string& name) {
  const std::size_t index = name.find('\\');
  if (index != std::string::npos) return {name.substr(0, index), name.substr(index + 1)};
  return {std::string(identity::kLocalDomain), name};
}

QualifiedName GetQualifiedName(const Principal& principal) {
  const access::WellKnownPrincipal* known = access::FindWellKnownPrincipal(principal.sid);
  if (known == nullptr) return SplitName(principal.name);
  return {std::string(known->domain), std::string(known->name)};
}

// Returns a SID_NAME_USE.
std::uint32_t GetNameUse(const std::optional<Principal>& principal) {
  enum : std::uint8_t {
    kUser = 1,
    kGroup = 2,
    kDomain = 3,
    kAlias = 4,
    kWellKnownGroup = 5,
    kUnknown = 8,
    kLabel = 10
  };
  if (!principal) return kUnknown;
  if (principal->type == PrincipalType::kUser) return kUser;
  if (principal->type == PrincipalType::kGroup) return kGroup;
  if (principal->sid.GetAuthority() == access::kLabelAuthority) return kLabel;
  if (principal->sid == kBuiltinSid) return kDomain;
  return principal->sid.GetDomain() == kBuiltinSid ? kAlias : kWellKnownGroup;
}

std::uint32_t GetRelativeId(const access::Sid& sid) {
  return sid == kBuiltinSid ? UINT32_MAX : sid.GetSubauthorities().back();
}

// The domains to which the results of one lookup refer by index.
class DomainList {
 public:
  explicit DomainList(const PrincipalList& principals) {
    for (const auto& principal : principals) {
      if (principal && GetIndex(principal) == domains_.size()) {
        domains_.push_back(GetDomain(*principal));
      }
    }
  }

  std::uint32_t GetIndex(const std::optional<Principal>& principal) const {
    if (!principal) return kNoDomainIndex;
    return static_cast<std::uint32_t>(std::ranges::find(domains_, GetDomain(*principal)) -
                                      domains_.begin());
  }

  void WriteTo(NdrWriter& writer) const {
    const auto count = static_cast<std::uint32_t>(domains_.size());
    writer.WritePointer();
    writer.WriteInteger(count);
    writer.WritePointer();
    writer.WriteInteger(count);  // MaxEntries.
    writer.WriteInteger(count);
    for (const auto& [name, sid] : domains_) {
      writer.WriteStringHeader(name);
      writer.WritePointer();
    }
    for (const auto& [name, sid] : domains_) {
      writer.WriteCountedString(name);
      writer.WriteSid(sid);
    }
  }

 private:
  using Domain = std::pair<std::string, access::Sid>;

  static Domain GetDomain(const Principal& principal) {
    return {GetQualifiedName(principal).domain,
            principal.sid == kBuiltinSid ? kBuiltinSid : principal.sid.GetDomain()};
  }

  std::vector<Domain> domains_;
};

// Reads an array of SIDs or of names. A null pointer gives "".
std::vector<std::string> ReadQueries(NdrReader& reader, bool has_sids) {
  reader.SkipIntegers(1);  // The array repeats its count.
  if (has_sids && !reader.ReadPointer()) return {};
  std::vector<bool> is_present(reader.ReadCount(sizeof(std::uint32_t)));
  std::generate(is_present.begin(), is_present.end(),
                [&] { return has_sids ? reader.ReadPointer() : reader.ReadStringHeader(); });
  std::vector<std::string> queries(is_present.size());
  for (std::size_t index = 0; index < queries.size(); ++index) {
    if (is_present[index])
      queries[index] = has_sids ? FormatSid(reader.ReadSid()) : reader.ReadString();
  }
  return queries;
}

// Writes the elements of LSAPR_TRANSLATED_NAMES or its _EX.
void WriteNames(NdrWriter& writer, LsaOperation operation, const PrincipalList& principals,
                const DomainList& domains) {
  const auto get_name = [](const std::optional<Principal>& principal) {
    return principal ? GetQualifiedName(*principal).name : "";
  };
  for (const auto& principal : principals) {
    writer.WriteInteger(GetNameUse(principal));
    writer.WriteStringHeader(get_name(principal));
    writer.WriteInteger(domains.GetIndex(principal));
    if (operation != LsaOperation::kLookUpSids) writer.WriteInteger(0);  // The flags.
  }
  for (const auto& principal : principals) writer.WriteCountedString(get_name(principal));
}

// Writes the elements of LSAPR_TRANSLATED_SIDS, its _EX or its _EX2. Only the last has whole SIDs.
void WriteSids(NdrWriter& writer, LsaOperation operation, const PrincipalList& principals,
               const DomainList& domains) {
  const bool has_sids = operation == LsaOperation::kLookUpNames3;
  for (const auto& principal : principals) {
    writer.WriteInteger(GetNameUse(principal));
    if (has_sids) {
      writer.WritePointer(principal.has_value());
    } else {
      writer.WriteInteger(principal ? GetRelativeId(principal->sid) : 0);
    }
    writer.WriteInteger(domains.GetIndex(principal));
    if (operation != LsaOperation::kLookUpNames) writer.WriteInteger(0);  // The flags.
  }
  for (const auto& principal : principals) {
    if (has_sids && principal) writer.WriteSid(principal->sid);
  }
}

// The arguments after the list select where to search, and every answer here is the same.
Task<CallResult> LookUpPrincipals(LsaOperation operation, NdrReader reader,
                                  identity::PrincipalLookup& lookup) {
  const bool has_sids =
      operation == LsaOperation::kLookUpSids || operation == LsaOperation::kLookUpSids2;
  reader.SkipIntegers(kHandleIntegerCount);
  std::vector<std::string> texts = ReadQueries(reader, has_sids);
  if (reader.HasFailed() || texts.size() > kMaxLookupCount) co_return Fail(Fault::kBadStubData);
  const PrincipalList principals = co_await lookup.FindPrincipals(std::move(texts));

  NdrWriter writer;
  const DomainList domains(principals);
  domains.WriteTo(writer);
  const auto count = static_cast<std::uint32_t>(principals.size());
  writer.WriteInteger(count);
  writer.WritePointer();
  writer.WriteInteger(count);
  (has_sids ? WriteNames : WriteSids)(writer, operation, principals, domains);
  const auto mapped_count = static_cast<std::uint32_t>(
      std::ranges::count_if(principals, &std::optional<Principal>::has_value));
  writer.WriteInteger(mapped_count);
  const std::uint32_t partial_status = mapped_count == 0 ? kNoneMapped : kSomeNotMapped;
  writer.WriteInteger(mapped_count == count ? 0 : partial_status);
  co_return writer.TakeBytes();
}

// A policy handle grants nothing that the session does not, so all are the same and none is
// checked.
std::string EncodeHandle(bool is_open) {
  NdrWriter writer;
  for (std::size_t index = 0; index < kHandleIntegerCount; ++index) {
    writer.WriteInteger(is_open && index > 0 ? 1 : 0);
  }
  writer.WriteInteger(0);
  return writer.TakeBytes();
}

// The answer is revision 1 without optional features, which every client knows.
std::string EncodeRevision() {
  NdrWriter writer;
  for (const std::uint32_t field :
       {/*version=*/1, /*discriminant=*/1, /*revision=*/1, /*features=*/0})
    writer.WriteInteger(field);
  return writer.TakeBytes();
}

CallResult QueryPolicy(NdrReader reader, const identity::PrincipalLookup& lookup) {
  constexpr std::uint32_t kPrimaryDomainClass = 3;
  constexpr std::uint32_t kAccountDomainClass = 5;
  reader.SkipIntegers(kHandleIntegerCount);
  const std::uint32_t information_class = reader.ReadShortInteger();
  if (reader.HasFailed()) return Fail(Fault::kBadStubData);
  const bool is_primary = information_class == kPrimaryDomainClass;
  const bool is_supported = is_primary || information_class == kAccountDomainClass;
  NdrWriter writer;
  writer.WritePointer(is_supported);
  if (is_supported) {
    // A primary domain without a SID is a workgroup.
    const auto domain = is_primary ? lookup.FindJoinedDomain()
                                   : identity::JoinedDomain{lookup.GetLocalDomainSid(),
                                                            std::string(identity::kLocalDomain)};
    const std::string_view name = domain ? domain->name : identity::kWorkgroupName;
    writer.WriteInteger(information_class);
    writer.WriteStringHeader(name);
    writer.WritePointer(domain.has_value());
    writer.WriteCountedString(name);
    if (domain) writer.WriteSid(domain->sid);
  }
  writer.WriteInteger(ToInteger(is_supported ? Status::kSuccess : Status::kInvalidParameter));
  return writer.TakeBytes();
}

CallResult GetUserName(NdrReader reader, const identity::User& caller) {
  if (reader.ReadPointer()) reader.SkipString();  // The server's name.
  const bool has_name = reader.ReadPointer();
  if (has_name && reader.ReadStringHeader()) reader.SkipString();
  const bool needs_domain = reader.ReadPointer();
  if (reader.HasFailed()) return Fail(Fault::kBadStubData);
  NdrWriter writer;
  const auto write_string = [&](const std::string& text) {
    writer.WritePointer();
    writer.WriteStringHeader(text);
    writer.WriteCountedString(text);
  };
  const QualifiedName name = SplitName(caller.name);
  write_string(name.name);
  writer.WritePointer(needs_domain);
  if (needs_domain) write_string(name.domain);
  writer.WriteInteger(0);
  return writer.TakeBytes();
}

}  // namespace

Task<CallResult> CallLocalSecurityAuthority(std::uint16_t operation, std::string_view arguments,
                                            identity::User caller,
                                            identity::PrincipalLookup& principals) {
  using enum LsaOperation;
  if (caller.IsGuest()) co_return Fail(Fault::kAccessDenied);
  const NdrReader reader(arguments);
  switch (LsaOperation{operation}) {
    case kOpenPolicy:
    case kOpenPolicy2:
    case kClose:
      co_return EncodeHandle(/*is_open=*/LsaOperation{operation} != kClose);
    case kOpenPolicy3:
      co_return EncodeRevision() + EncodeHandle(/*is_open=*/true);
    case kQueryPolicy:
    case kQueryPolicy2:
      co_return QueryPolicy(reader, principals);
    case kGetUserName:
      co_return GetUserName(reader, caller);
    case kLookUpSids:
    case kLookUpSids2:
    case kLookUpNames:
    case kLookUpNames2:
    case kLookUpNames3:
      co_return co_await LookUpPrincipals(LsaOperation{operation}, reader, principals);
  }
  co_return Fail(Fault::kUnknownOperation);
}

}  // namespace godwit::frontend::rpc
