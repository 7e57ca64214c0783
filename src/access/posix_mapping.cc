#include "access/posix_mapping.h"

#include <algorithm>
#include <array>
#include <limits>
#include <map>

#include "access/traversal.h"

namespace godwit::access {
namespace {

using enum AccessMask;

// Windows needs these rights to open a file at all, so they are never denied.
constexpr AccessMask kBasicRights = kReadAttributes | kReadPermissions | kSynchronize;

// A file's owner has these under any mode.
constexpr AccessMask kOwnerRights =
    kBasicRights | kWriteAttributes | kWritePermissions | kWriteOwner;

// Appends the entries that are equivalent to one POSIX ACL.
class DaclBuilder {
 public:
  DaclBuilder(Acl& dacl, bool is_directory, bool is_sticky, std::uint8_t flags)
      : dacl_(dacl), is_directory_(is_directory), is_sticky_(is_sticky), flags_(flags) {}

  // POSIX applies only the first class that matches: the owner, a named user, all matching groups,
  // the others. So each class is denied what only a later one has.
  void AppendAcl(const PosixAcl& acl, const Sid& owner, const Sid& group) {
    std::vector<std::pair<Sid, AccessMask>> users{{owner, GetOwnerAccess(acl.owner)}};
    std::vector<std::pair<Sid, AccessMask>> groups{{group, GetAccess(acl.ApplyMask(acl.group))}};
    AccessMask later_access = GetAccess(acl.other) | groups.front().second;
    for (const auto& [id, rights] : acl.named_entries) {
      const AccessMask access = GetAccess(acl.ApplyMask(rights));
      if (MakeUnixSid(id) == owner) continue;
      (id.type == UnixIdType::kUser ? users : groups).emplace_back(MakeUnixSid(id), access);
      if (id.type == UnixIdType::kGroup) later_access |= access;
    }
    for (const auto& [sid, access] : users) AppendDenial(sid, later_access & ~access);
    for (const auto& [sid, access] : users) AppendEntry(AceType::kAllow, sid, access);
    for (const auto& [sid, access] : groups) AppendEntry(AceType::kAllow, sid, access);
    for (const auto& [sid, access] : groups) AppendDenial(sid, GetAccess(acl.other) & ~access);
    AppendEntry(AceType::kAllow, kEveryoneSid, GetAccess(acl.other));
  }

 private:
  // A client can execute each file that it can read, so only a directory's execute bit matters.
  // Changing a directory needs that bit too.
  AccessMask GetAccess(PosixRights rights) const {
    const bool can_execute = (rights & (is_directory_ ? kPosixExecute : kPosixRead)) != 0;
    const bool can_write = (rights & kPosixWrite) != 0 && (!is_directory_ || can_execute);
    return ((rights & kPosixRead) != 0 ? kFileRead : kNone) | (can_execute ? kFileExecute : kNone) |
           (can_write ? kFileWrite | (is_sticky_ ? kNone : kDeleteChild) : kNone);
  }

  // A regular file's missing write bit is its read-only attribute, which has its own check.
  AccessMask GetOwnerAccess(PosixRights rights) const {
    const AccessMask access = GetAccess(rights | (is_directory_ ? 0 : kPosixWrite));
    return access | (HasAny(access, kWriteData) ? kDeleteChild : kNone) | kOwnerRights;
  }

  void AppendDenial(const Sid& sid, AccessMask access) {
    AppendEntry(AceType::kDeny, sid, access & ~kBasicRights);
    // A class that can only traverse must not execute files through the entry of a later one.
    if (flags_ != 0 && (access & (kReadData | kExecute)) == kReadData) {
      dacl_.push_back({AceType::kDeny, Ace::kObjectInherit | Ace::kInheritOnly, kExecute, sid});
    }
  }

  void AppendEntry(AceType type, const Sid& sid, AccessMask access) {
    if (access != kNone) dacl_.push_back({type, flags_, access, sid});
  }

  Acl& dacl_;
  bool is_directory_;
  bool is_sticky_;
  std::uint8_t flags_;
};

// For each right that POSIX can express, the index of the first of some entries that has it.
class FirstEntries {
 public:
  void AddEntry(std::size_t index, AccessMask access) {
    for (std::size_t right = 0; right < kRights.size(); ++right) {
      if (HasAny(access, kRights[right])) indexes_[right] = std::min(indexes_[right], index);
    }
  }

  void AddEntries(const FirstEntries& other) {
    std::ranges::transform(indexes_, other.indexes_, indexes_.begin(), std::ranges::min);
  }

  // Returns the rights whose first entry precedes that in `other`.
  AccessMask GetEarlierRights(const FirstEntries& other) const {
    AccessMask access = kNone;
    for (std::size_t right = 0; right < kRights.size(); ++right) {
      if (indexes_[right] < other.indexes_[right]) access |= kRights[right];
    }
    return access;
  }

 private:
  static constexpr std::array kRights{kReadData, kWriteData, kAppendData, kExecute, kDeleteChild};
  static constexpr std::size_t kAbsent = std::numeric_limits<std::size_t>::max();

  std::array<std::size_t, kRights.size()> indexes_{kAbsent, kAbsent, kAbsent, kAbsent, kAbsent};
};

// Computes the rights that a DACL is certain to give to the members of a POSIX class. It runs on
// the record loop for up to 3,000 entries, so no step scans them.
class DaclProjection {
 public:
  DaclProjection(const IdentityMap* identities, bool is_directory)
      : identities_(identities), is_directory_(is_directory) {}

  void AddEntry(const Ace& ace, const Sid& sid) {
    if (ace.type == AceType::kConditionalAllow) return;
    const std::size_t index = entry_count_++;
    const AccessMask access = MapGenericRights(ace.access);
    const std::optional<UnixId> id = MapToUnixId(identities_, sid);
    if (id) {
      Entries& own = entries_by_id_[*id];
      (ace.IsDenying() ? own.denials : own.grants).AddEntry(index, access);
    }
    if (ace.IsDenying() && !id) {
      common_entries_.denials.AddEntry(index, access);
    } else if (ace.IsDenying() && id->type == UnixIdType::kGroup) {
      group_denials_.AddEntry(index, access);
    } else if (!ace.IsDenying() && (sid == kEveryoneSid || sid == kAuthenticatedUsersSid ||
                                    sid == kUsersSid || sid == kNetworkSid)) {
      common_entries_.grants.AddEntry(index, access);
    }
  }

  // A nullopt stands for an unknown owner or group.
  PosixAcl BuildAcl(std::optional<UnixId> owner, std::optional<UnixId> group,
                    PosixRights limit) const {
    PosixAcl acl{.owner = ToRights(GetAccess(UnixIdType::kUser, owner)) & limit,
                 .group = ToRights(GetAccess(UnixIdType::kGroup, group)) & limit,
                 .other = ToRights(GetAccess(std::nullopt, std::nullopt)) & limit};
    for (const auto& [id, entries] : entries_by_id_) {
      if (id == owner || id == group) continue;
      const PosixRights rights = ToRights(GetAccess(id.type, id)) & limit;
      acl.named_entries.emplace(id, rights);
      acl.mask = acl.mask.value_or(acl.group) | rights;
    }
    // Linux ignores an ACL whose mask is empty, which would give the named IDs the others' rights.
    if (acl.mask == 0U) acl.mask = acl.other;
    return acl;
  }

  // POSIX write access to a directory includes the removal of every entry, unless it is sticky.
  bool HasWriterWithoutDeletion(UnixId owner) const {
    const auto lacks_deletion = [&](AccessMask access) {
      return (ToRights(access) & kPosixWrite) != 0 && !HasAny(access, kDeleteChild);
    };
    return lacks_deletion(GetAccess(std::nullopt, std::nullopt)) ||
           lacks_deletion(GetAccess(UnixIdType::kGroup, std::nullopt)) ||
           std::ranges::any_of(entries_by_id_, [&](const auto& entry) {
             return entry.first != owner &&
                    lacks_deletion(GetAccess(entry.first.type, entry.first));
           });
  }

 private:
  struct Entries {
    FirstEntries grants;
    FirstEntries denials;
  };

  // `type` is nullopt for the others. Memberships are unknown, so a denial applies unless POSIX
  // keeps its subject out of the class: by an entry of that user, or of that group for the others.
  AccessMask GetAccess(std::optional<UnixIdType> type, std::optional<UnixId> id) const {
    Entries entries = common_entries_;
    if (type) entries.denials.AddEntries(group_denials_);
    if (const auto own = id ? entries_by_id_.find(*id) : entries_by_id_.end();
        own != entries_by_id_.end()) {
      entries.grants.AddEntries(own->second.grants);
      entries.denials.AddEntries(own->second.denials);
    }
    return entries.grants.GetEarlierRights(entries.denials);
  }

  PosixRights ToRights(AccessMask granted) const {
    const AccessMask write_access = is_directory_ ? kWriteData | kAppendData : kWriteData;
    return (HasAny(granted, kReadData) ? kPosixRead : 0) |
           (HasAny(granted, write_access) ? kPosixWrite : 0) |
           (HasAny(granted, kExecute) ? kPosixExecute : 0);
  }

  const IdentityMap* identities_;
  bool is_directory_;
  std::size_t entry_count_ = 0;
  Entries common_entries_;  // They apply to every class.
  FirstEntries group_denials_;
  std::map<UnixId, Entries> entries_by_id_;
};

// A default ACL has no separate entries for files and directories, and reaches every level. So it
// gets each denial that any file inherits, and only the grants that all of them do.
PosixAcl ProjectInheritableEntries(const Acl& dacl, const IdentityMap* identities) {
  DaclProjection projection(identities, /*is_directory=*/false);
  for (const Ace& ace : dacl) {
    const bool reaches_all =
        (ace.flags & (Ace::kInheritable | Ace::kNoPropagate)) == Ace::kInheritable;
    if (ace.IsDenying() ? ace.HasAnyFlag(Ace::kInheritable) : reaches_all) {
      projection.AddEntry(ace, ace.sid);
    }
  }
  PosixAcl acl = projection.BuildAcl(std::nullopt, std::nullopt, kPosixAll);
  acl.owner = kPosixAll;
  return acl;
}

}  // namespace

SecurityDescriptor DeriveDescriptor(const PosixPermissions& permissions) {
  const Sid owner = MakeUnixSid({UnixIdType::kUser, permissions.uid});
  const Sid group = MakeUnixSid({UnixIdType::kGroup, permissions.gid});
  Acl dacl;
  dacl.reserve(permissions.is_directory ? 6 : 3);
  const bool is_sticky = permissions.IsStickyDirectory();
  DaclBuilder(dacl, permissions.is_directory, is_sticky, 0)
      .AppendAcl(permissions.acl, owner, group);
  if (permissions.is_directory) {
    const PosixAcl inherited_acl = permissions.default_acl.value_or(
        PosixAcl::FromMode(permissions.acl.GetConservativeMode() | 0700));
    DaclBuilder(dacl, true, false, Ace::kInheritable | Ace::kInheritOnly)
        .AppendAcl(inherited_acl, kCreatorOwnerSid, group);
    // Once this is stored, new files have descriptors, and their owners need the right to delete.
    if (is_sticky) {
      dacl.push_back(
          {AceType::kAllow, Ace::kInheritable | Ace::kInheritOnly, kDelete, kCreatorOwnerSid});
    }
    dacl = KeepTraversalFromFiles(dacl, /*is_directory=*/true, [](const Ace& ace) {
      return ace.HasAnyFlag(Ace::kObjectInherit);
    });
  }
  return {.owner = owner, .group = group, .dacl = std::move(dacl)};
}

bool HasDerivedOwnerEntry(const Acl& dacl) {
  const auto has_owner_rights = [](const Ace& ace) {
    return ace.type == AceType::kAllow && (ace.access & (kOwnerRights | kDelete)) == kOwnerRights;
  };
  // It can be another entry: an inherited one has the owner's SID, which can be an account's.
  const auto has_derived_sid = [](const Ace& ace) {
    return !HasAny(ace.access, kDelete) && (ace.sid == kCreatorOwnerSid || GetUnixId(ace.sid));
  };
  return std::ranges::any_of(dacl, has_owner_rights) && std::ranges::any_of(dacl, has_derived_sid);
}

std::optional<UnixId> MapToUnixId(const IdentityMap* identities, const Sid& sid) {
  const std::optional<UnixId> id = GetUnixId(sid);
  return id || identities == nullptr ? id : identities->FindUnixId(sid);
}

PosixPermissions ProjectDescriptor(const SecurityDescriptor& descriptor,
                                   const IdentityMap* identities, PosixPermissions current) {
  const Acl dacl = GetEffectiveDacl(descriptor);
  DaclProjection projection(identities, current.is_directory);
  for (const Ace& ace : dacl) {
    if (ace.HasAnyFlag(Ace::kInheritOnly)) continue;
    projection.AddEntry(ace,
                        ace.sid == kOwnerRightsSid ? descriptor.owner.value_or(ace.sid) : ace.sid);
  }
  const bool is_executable = current.is_directory || (current.acl.GetMode() & 0111) != 0;
  const PosixRights limit = is_executable ? kPosixAll : kPosixRead | kPosixWrite;
  const UnixId user{UnixIdType::kUser, current.uid};
  current.acl = projection.BuildAcl(user, UnixId{UnixIdType::kGroup, current.gid}, limit);
  // The owner could grant itself these rights, and may have them through a group.
  if (descriptor.owner && MapToUnixId(identities, *descriptor.owner) == user) {
    current.acl.owner = limit;
  }
  if (!current.is_directory) return current;
  current.default_acl = ProjectInheritableEntries(dacl, identities);
  current.special_bits &= ~PosixPermissions::kStickyBit;
  // Samba cannot rename another user's file in a sticky directory, so the right to delete each new
  // file counts as that to delete any.
  const auto concerns_deletion_of_files = [](const Ace& ace) {
    return ace.HasAnyFlag(Ace::kObjectInherit) && HasAny(ace.access, kDelete);
  };
  if (std::ranges::none_of(dacl, [&](const Ace& ace) {
        return ace.IsDenying() && concerns_deletion_of_files(ace);
      })) {
    for (const Ace& ace : dacl) {
      if (concerns_deletion_of_files(ace))
        projection.AddEntry({.type = ace.type, .access = kDeleteChild}, ace.sid);
    }
  }
  if (projection.HasWriterWithoutDeletion(user))
    current.special_bits |= PosixPermissions::kStickyBit;
  return current;
}

}  // namespace godwit::access
