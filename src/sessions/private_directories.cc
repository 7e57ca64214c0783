#include "sessions/private_directories.h"

#include "access/access_check.h"
#include "file_store/access_rules.h"

namespace godwit::sessions {

using access::Ace;
using access::DescriptorParts;
using access::SecurityDescriptor;
using enum files::AccessMask;

namespace {

// Returns true if somebody may list the directory, but nobody may enter it.
bool HasIncompleteMode(const SecurityDescriptor& descriptor) {
  if (!descriptor.dacl) return false;
  files::AccessMask rights = kNone;
  for (const Ace& entry : *descriptor.dacl) {
    if ((entry.flags & Ace::kInheritOnly) == 0) rights |= entry.access;
  }
  return HasAny(rights, kReadData) && !HasAny(rights, kExecute);
}

files::TreePointer MakePrivilegedTreeAt(const files::Tree& tree, std::string home_path) {
  access::TokenOptions user = tree.token->GetOptions();
  user.has_backup_intent = true;
  auto privileged = std::make_unique<files::Tree>();
  privileged->options = tree.options;
  privileged->options.home_path = std::move(home_path);
  privileged->options.is_read_only = false;
  privileged->options.blocked_names = nullptr;
  privileged->root = tree.root;
  privileged->token = privileged->options.token = std::make_shared<access::Token>(std::move(user));
  return privileged.release();
}

}  // namespace

files::TreePointer MakePrivilegedTree(const files::Tree& tree) {
  return MakePrivilegedTreeAt(tree, tree.options.home_path);
}

access::DescriptorUpdate MakePrivateDescriptor(const files::Tree& tree) {
  const access::Sid& user = tree.token->GetOptions().user_sid;
  return {DescriptorParts::kOwner | DescriptorParts::kDacl,
          {.control = SecurityDescriptor::kDaclProtected | SecurityDescriptor::kDaclAutoInherited |
                      SecurityDescriptor::kDaclAutoInheritRequired |
                      SecurityDescriptor::kDaclLimitsDescendants,
           .owner = files::GetOwnerSid(tree),
           .dacl = access::Acl{
               {.access = kFileAll & ~kDelete, .sid = user},
               {.flags = Ace::kInheritable | Ace::kInheritOnly, .access = kFileAll, .sid = user}}}};
}

Task<Status> CreateDirectoryIfAbsent(files::FileService& files, const files::Tree& tree,
                                     std::string_view path,
                                     const access::DescriptorUpdate* descriptor) {
  if (descriptor != nullptr &&
      !descriptor->values.HasControl(SecurityDescriptor::kDaclLimitsDescendants) &&
      co_await files.HasExtendedAttributes(tree) == false) {
    descriptor = nullptr;
  }
  const auto created = co_await files.Open(tree, path,
                                           {.disposition = files::Disposition::kCreate,
                                            .kind = files::FileKind::kDirectory,
                                            .descriptor = descriptor});
  if (created) co_return co_await files.Close(*created->handle);
  co_return created.error() == Status::kObjectNameCollision ? Status::kSuccess : created.error();
}

Task<Status> PrepareDirectory(files::FileService& files, const files::Tree& privileged_tree,
                              std::string_view path, const access::DescriptorUpdate& descriptor,
                              absl::FunctionRef<bool(const SecurityDescriptor&)> is_acceptable) {
  auto current = co_await files.QueryPathDescriptor(privileged_tree, path);
  if (current == Fail(Status::kObjectNameNotFound)) {
    const Status status =
        co_await CreateDirectoryIfAbsent(files, privileged_tree, path, &descriptor);
    if (status != Status::kSuccess) co_return status;
    current = co_await files.QueryPathDescriptor(privileged_tree, path);
  }
  if (!current) co_return current.error();
  // A node that has failed during the creation leaves an empty directory with mode 0600, which
  // belongs to the user or to root.
  const bool is_accepted = is_acceptable(**current);
  const Status unrepaired_status = is_accepted ? Status::kSuccess : Status::kAccessDenied;
  if (is_accepted ? !HasIncompleteMode(**current)
                  : (*current)->owner != access::MakeUnixSid({access::UnixIdType::kUser, 0})) {
    co_return unrepaired_status;
  }
  const auto page = co_await files.ListPath(privileged_tree, path, {.max_entry_count = 1});
  if (!page) co_return page.error();
  if (!page->entries.empty()) co_return unrepaired_status;
  co_return co_await files.SetPathDescriptor(privileged_tree, path, descriptor, /*inherits=*/false);
}

Task<Status> PrepareHomeDirectory(files::FileService& files, const files::Tree& tree,
                                  bool can_create) {
  const files::TreePointer parent_tree = MakePrivilegedTreeAt(tree, /*home_path=*/"");
  const auto parent = co_await files.QueryPathDescriptor(*parent_tree, "");
  if (!parent) co_return parent.error();
  const bool is_parent_writable =
      HasAny(access::GetGrantedAccess(*tree.token, **parent), kAppendData);
  const auto belongs_to_user = [&](const SecurityDescriptor& descriptor) {
    return files::IsHomeOfUser(tree, descriptor, is_parent_writable);
  };
  const files::TreePointer privileged_tree = MakePrivilegedTree(tree);
  if (!can_create) {
    const auto home = co_await files.QueryPathDescriptor(*privileged_tree, "");
    if (home == Fail(Status::kObjectNameNotFound)) co_return Status::kBadNetworkName;
    if (!home) co_return home.error();
  }
  const access::DescriptorUpdate descriptor = MakePrivateDescriptor(tree);
  co_return co_await PrepareDirectory(files, *privileged_tree, "", descriptor, belongs_to_user);
}

}  // namespace godwit::sessions
