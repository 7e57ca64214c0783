#include "volumes/volume_users.h"

#include <algorithm>

#include "records/master/orphan_guards.h"
#include "volumes/copy_detector.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr Duration kResponseTimeout = 5s;
constexpr Duration kOptionalResponseTimeout = 300ms;
constexpr std::size_t kMaxGuardCount = 64;

}  // namespace

void VolumeUsers::AddRoot(const std::shared_ptr<const ShareRoot>& root,
                          std::uint32_t file_system_id) {
  std::erase_if(roots_, [](const auto& entry) { return entry.first.expired(); });
  roots_.emplace_back(root, file_system_id);
  std::erase_if(guards_,
                [&](const Guard& guard) { return guard.file_system_ids.contains(file_system_id); });
}

bool VolumeUsers::IsGuardIntact(std::uint64_t guard_id) const {
  const auto guard = std::ranges::find(guards_, guard_id, &Guard::id);
  const cluster_log::View& view = poll_.GetView();
  return guard != guards_.end() && guard->members == view.members && view.evicted.empty();
}

Task<Result<VolumeUse, std::string>> VolumeUsers::FindVolumeUse(VolumeUseQuery query) {
  proto::FilesMessage request;
  auto& body = *request.mutable_find_volume_use();
  body.set_path(query.path);
  body.set_volume_id(query.volume.id);
  body.set_colocated_path(query.volume.colocated_path);
  body.set_inode(query.inode);
  body.mutable_file_system_ids()->Add(query.file_system_ids.begin(), query.file_system_ids.end());
  body.set_guard_id(query.guard_id);
  body.mutable_guarded_ids()->Add(query.guarded_ids.begin(), query.guarded_ids.end());
  const MemberPoll::Outcome outcome = co_await poll_.AskMembers(
      [&](NodeId) { return request; },
      query.needs_all_nodes ? kResponseTimeout : kOptionalResponseTimeout);
  if (query.needs_all_nodes && !outcome.silent_members.empty())
    co_return Fail(fmt::format("node {} does not answer", outcome.silent_members.front().id));
  VolumeUse use;
  for (const auto& [node, response] : outcome.responses) {
    const auto& answer = response.volume_use();
    if (query.needs_all_nodes && !answer.error().empty())
      co_return Fail(fmt::format("node {}: {}", node, answer.error()));
    use.ids_on_device.insert(answer.ids_on_device().begin(), answer.ids_on_device().end());
    use.copied_ids.insert(answer.copied_ids().begin(), answer.copied_ids().end());
    use.placeholder_ids.insert(answer.placeholder_ids().begin(), answer.placeholder_ids().end());
    use.ids_on_other_devices.insert(answer.ids_on_other_devices().begin(),
                                    answer.ids_on_other_devices().end());
  }
  co_return use;
}

void VolumeUsers::HandleRequest(NodeId sender, const proto::FilesMessage& request) {
  const auto member = std::ranges::find(poll_.GetLiveMembers(), sender, &Member::id);
  if (member != poll_.GetLiveMembers().end()) tasks_.Spawn(AnswerQuery(*member, request));
}

Task<> VolumeUsers::AnswerQuery(Member sender, proto::FilesMessage request) {
  const auto& query = request.find_volume_use();
  if (!query.guarded_ids().empty()) {
    if (guards_.size() == kMaxGuardCount) guards_.pop_front();
    guards_.push_back({query.guard_id(),
                       {query.guarded_ids().begin(), query.guarded_ids().end()},
                       poll_.GetView().members});
  }
  const auto is_relevant = [&](const auto& entry) {
    return !entry.first.expired() && std::ranges::count(query.file_system_ids(), entry.second) > 0;
  };
  MemberPoll::Response response;
  auto& answer = *response.mutable_volume_use();
  for (const std::uint32_t id : orphan_guards_.ListFileSystemIds()) answer.add_placeholder_ids(id);
  if (std::ranges::any_of(roots_, is_relevant)) {
    const ShareAddress address{.path = query.path(),
                               .volume = {query.volume_id(), query.colocated_path()}};
    const auto directory = co_await OpenShareDirectory(storage_, closer_, address);
    if (!directory && directory.error().status != Status::kBadNetworkName)
      answer.set_error(directory.error().message);
    // Held, because a pending root is replaced by another one while this loop is suspended.
    std::vector<std::pair<std::shared_ptr<const ShareRoot>, std::uint32_t>> used_roots;
    for (const auto& entry : roots_) {
      if (is_relevant(entry)) used_roots.emplace_back(entry.first.lock(), entry.second);
    }
    for (const auto& [root, id] : used_roots) {
      // A host without the directory cannot tell.
      if (!directory || directory->metadata.inode != query.inode()) continue;
      if (root->HasDevice(directory->metadata.device)) {
        answer.add_ids_on_device(id);
      } else {
        (*answer.mutable_ids_on_other_devices())[id] = root->path;
        if (co_await IsCopyOfRoot(root, directory->metadata.device)) answer.add_copied_ids(id);
      }
    }
  }
  // A later incarnation of the sender uses the same request IDs.
  if (poll_.IsLive(sender))
    poll_.SendResponse(sender.id, request.request_id(), std::move(response));
}

Task<bool> VolumeUsers::IsCopyOfRoot(std::shared_ptr<const ShareRoot> root, std::uint64_t device) {
  if (root->mount.info.is_local) co_return true;
  const ShareAddress address{.path = root->path};
  const auto directory = co_await OpenShareDirectory(storage_, closer_, address);
  if (!directory || directory->metadata.device != device) co_return false;
  co_return co_await IsOnCopiedVolume(storage_, handles_, *root, *directory);
}

}  // namespace godwit::files
