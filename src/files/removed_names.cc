#include "files/removed_names.h"

#include <array>

#include "files/access_rules.h"

namespace godwit::files {
namespace {

using Removal = TunnelCache::Removal;

constexpr Duration kReplicationTimeout = 200ms;

bool IsBackupName(const std::string& name, const std::string& new_name, bool has_same_parent) {
  constexpr std::array kSuffixes{"~", ".BAK", ".OLD", ".ORIG"};
  if (new_name == name + ".TMP") return true;
  const std::size_t extension_index = name.rfind('.');
  const std::string stem = extension_index == 0 ? name : name.substr(0, extension_index);
  return (has_same_parent || new_name.find(stem) != std::string::npos) &&
         std::ranges::any_of(kSuffixes,
                             [&](const char* suffix) { return new_name.ends_with(suffix); });
}

// Such a file differs from its directory only if that has changed while the file was written. A job
// that reuses the name would otherwise pass the old entries on for as long as it runs.
bool IsStagingFile(const Location& file, WallTime now) {
  using access::SecurityDescriptor;
  const SecurityDescriptor& descriptor = *file.permissions.value().descriptor;
  return descriptor.HasControl(SecurityDescriptor::kDaclDefaulted) &&
         !descriptor.HasControl(SecurityDescriptor::kDaclProtected) &&
         file.metadata.value().modification_time > now - TunnelCache::kLifetime;
}

}  // namespace

Removal ClassifyRename(const Location& source, const Directory& new_parent,
                       std::string_view new_name, WallTime now) {
  if (IsBackupName(FoldName(source.GetName()), FoldName(new_name),
                   source.parent.GetKey() == new_parent.GetKey())) {
    return Removal::kBackup;
  }
  return IsStagingFile(source, now) ? Removal::kFinal : Removal::kRename;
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
