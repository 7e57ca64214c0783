#include "namespace/transactions/removed_names.h"

#include <initializer_list>

#include "file_store/access_rules.h"
#include "file_store/save_permissions.h"

namespace godwit::files {
namespace {

using Removal = TunnelCache::Removal;

constexpr Duration kReplicationTimeout = 200ms;

bool HasAnySuffix(std::string_view name, std::initializer_list<std::string_view> suffixes) {
  return std::ranges::any_of(suffixes,
                             [&](std::string_view suffix) { return name.ends_with(suffix); });
}

// Programs other than editors use these names too, so the next file can be unrelated.
bool IsPossibleBackupName(const std::string& name, const std::string& new_name,
                          bool has_same_parent) {
  if (new_name == name + ".TMP") return true;
  const std::size_t extension_index = name.rfind('.');
  const std::string stem = extension_index == 0 ? name : name.substr(0, extension_index);
  return (has_same_parent || new_name.find(stem) != std::string::npos) &&
         HasAnySuffix(new_name, {"~", ".BAK", ".OLD", ".ORIG"});
}

bool RemovesStagingSuffix(const std::string& name, const std::string& new_name) {
  return HasAnySuffix(name, {".PART", ".PARTIAL", ".TMP", ".TEMP", ".NEW", ".LOCK"}) &&
         new_name.find(name) == std::string::npos;
}

// Such a file differs from its directory only if that has changed while the file was written. A job
// that reuses the name would otherwise pass the old entries on for as long as it runs.
bool IsStagingFile(const Location& file, WallTime now) {
  return file.permissions && HasOnlyDefaultEntries(*file.permissions) &&
         file.metadata.value().modification_time > now - TunnelCache::kLifetime;
}

}  // namespace

Removal ClassifyRename(const Location& source, const Directory& new_parent,
                       std::string_view new_name, WallTime now) {
  const std::string name = FoldName(source.GetName());
  const std::string folded_new_name = FoldName(new_name);
  const bool has_same_parent = source.parent.GetKey() == new_parent.GetKey();
  if (has_same_parent && HasAnySuffix(folded_new_name, {"~", ".BAK"})) return Removal::kBackup;
  if (IsPossibleBackupName(name, folded_new_name, has_same_parent)) return Removal::kRename;
  return RemovesStagingSuffix(name, folded_new_name) || IsStagingFile(source, now)
             ? Removal::kFinal
             : Removal::kRename;
}

TunnelCache::Predecessor MakePredecessor(const Tree& tree, const Location& file,
                                         FileTime creation_time, Removal removal) {
  return {.creation_time = creation_time,
          .permissions = file.permissions,
          .uid = tree.token->GetOptions().uid,
          .removal = removal,
          .is_private = file.permissions &&
                        (!file.parent.permissions ||
                         IsPrivateFile(tree, *file.permissions, *file.parent.permissions))};
}

Task<std::optional<Location>> ResolvePrivateTarget(Context& context, const Tree& tree,
                                                   const Location& link) {
  if (link.metadata.value().type != FileType::kSymbolicLink || !link.parent.permissions ||
      !IsBelow(link.path, tree.root->path)) {
    co_return std::nullopt;
  }
  const auto target =
      co_await context.resolver.ResolvePath(tree, link.path.substr(tree.root->path.size()), {});
  if (!target || !target->metadata || target->metadata->type != FileType::kRegular ||
      !IsPrivateFile(tree, target->permissions.value(), *link.parent.permissions)) {
    co_return std::nullopt;
  }
  Location document{.path = link.path,
                    .parent = link.parent.CopyAddress(),
                    .metadata = target->metadata,
                    .permissions = target->permissions,
                    .attributes = target->attributes};
  document.parent.permissions = link.parent.permissions;
  co_return document;
}

Task<> RememberName(Context& context, const Location& file, TunnelCache::Predecessor predecessor) {
  if (!context.tunnels.AddName(file.parent, file.GetName(), std::move(predecessor))) co_return;
  proto::FilesMessage message;
  *message.mutable_removed_names() = context.tunnels.ExportName(file.parent, file.GetName());
  context.environment.counters.Increment("files.replicated_names");
  co_await context.poll.AskMembers([&message](NodeId) { return message; }, kReplicationTimeout,
                                   /*needs_lease=*/true);
}

void ImportRemovedNames(Context& context, NodeId sender, const proto::FilesMessage& message) {
  if (sender != context.environment.self.id) context.tunnels.ImportNames(message.removed_names());
  context.poll.SendResponse(sender, message.request_id(), {});
}

Result<std::optional<FilePermissions>> PlanCreation(TunnelCache& tunnels, const Tree& tree,
                                                    const Location& location, bool is_directory,
                                                    const access::DescriptorUpdate* requested) {
  const FilePermissions& parent = location.parent.permissions.value();
  auto planned = PlanNewPermissions(tree, parent, is_directory, requested);
  const bool only_inherits =
      requested == nullptr || requested->parts == access::DescriptorParts::kNone;
  if (!planned || is_directory || !only_inherits) return planned;
  const TunnelCache::Predecessor* document =
      tunnels.FindDocument(location.parent, location.GetName(), tree.token->GetOptions().uid);
  if (document == nullptr || document->removal == Removal::kFinal) return planned;
  auto permissions = PlanRecreation(tree, parent, *planned, document->permissions.value(),
                                    /*is_save=*/document->removal == Removal::kBackup);
  if (!permissions) return planned;
  return permissions;
}

}  // namespace godwit::files
