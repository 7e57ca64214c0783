#include "bench/driver/acl_writer.h"

#include <cstring>

#include <fmt/format.h>
#include <sys/xattr.h>

#include "access/ntacl_attribute.h"
#include "bench/driver/workers.h"

namespace godwit::bench {

std::string EncodeDepartmentAcl(bool is_directory) {
  using access::Ace;
  using Rights = access::AccessMask;
  constexpr Rights kReadRights = Rights::kFileRead | Rights::kFileExecute;
  constexpr Rights kModifyRights = kReadRights | Rights::kFileWrite | Rights::kDelete;
  // No user is a member of these.
  const auto make_group_sid = [](std::uint32_t id) { return access::Sid(5, {21, 1, 2, 3, id}); };
  access::Acl acl = {
      {.type = access::AceType::kDeny, .access = Rights::kFileAll, .sid = make_group_sid(1101)},
      {.access = Rights::kFileAll, .sid = access::kSystemSid},
      {.access = Rights::kFileAll, .sid = access::kAdministratorsSid},
      {.access = kModifyRights, .sid = make_group_sid(1102)},
      {.access = kReadRights, .sid = make_group_sid(1103)},
      {.access = kModifyRights, .sid = access::kAuthenticatedUsersSid}};
  for (Ace& entry : acl) entry.flags = Ace::kInherited | (is_directory ? Ace::kInheritable : 0);
  return access::EncodeNtacl({.control = access::SecurityDescriptor::kDaclAutoInherited,
                              .owner = access::kAdministratorsSid,
                              .group = access::kUsersSid,
                              .dacl = std::move(acl)},
                             /*digest=*/std::nullopt);
}

AclWriter::AclWriter(std::filesystem::path share_directory)
    : share_directory_(std::move(share_directory)),
      file_attribute_(EncodeDepartmentAcl(/*is_directory=*/false)),
      directory_attribute_(EncodeDepartmentAcl(/*is_directory=*/true)) {}

void AclWriter::StoreAcls(const std::filesystem::path& path) {
  StoreAttribute(path, file_attribute_);
  for (std::filesystem::path directory = path.parent_path();
       !directory.empty() && directories_.insert(directory).second;
       directory = directory.parent_path()) {
    StoreAttribute(directory, directory_attribute_);
  }
}

void AclWriter::StoreAttribute(const std::filesystem::path& path, const std::string& value) const {
  const std::filesystem::path full_path = share_directory_ / path;
  if (setxattr(full_path.c_str(), kAclAttributeName, value.data(), value.size(), 0) != 0) {
    ExitWithError(
        fmt::format("cannot store the ACL of {:?}: {}", full_path.native(), std::strerror(errno)));
  }
}

}  // namespace godwit::bench
