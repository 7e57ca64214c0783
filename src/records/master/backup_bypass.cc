#include "records/master/backup_bypass.h"

#include <algorithm>

namespace godwit::records {
namespace {

// A handle survives any three failures. Among fewer members, those can leave only the bypassed one,
// which could not tell whether its backups are current.
constexpr std::size_t kMinMemberCount = 5;

bool AllowsBypass(const cluster_log::View& view) {
  return view.members.size() >= kMinMemberCount &&
         view.cluster_version >= cluster_log::kRelease05Version;
}

}  // namespace

bool BackupBypass::CanBypass(NodeId node) const {
  if (buckets_.IsPresent(node) || !buckets_.IsMember(node) || !AllowsBypass(buckets_.GetView()))
    return false;
  return std::ranges::all_of(buckets_.GetMembers(), [&](Member member) {
    const Presence& announced = buckets_.GetAnnouncedPresence(member.id);
    return member.id == node ||
           (announced.IsPresent(self_) &&
            announced.GetCounter(node) == buckets_.GetPresence().GetCounter(node));
  });
}

void BackupBypass::NotifyOrigin() {
  for (const Member member : buckets_.GetMembers()) {
    if (handle_bypass_ && CanBypass(member.id)) handle_bypass_(member.id);
  }
}

bool BackupBypass::HandleView(const cluster_log::View& view) {
  const std::vector<NodeId> participants = buckets_.GetParticipants();
  const bool has_death = std::ranges::any_of(participants, [&](NodeId node) {
    const Member member{node, buckets_.GetIncarnation(node)};
    return !view.HasMember(member) && std::ranges::count(view.evicted, member) == 0;
  });
  is_confirmed_ &= !has_death;
  bool has_outdated_backups = false;
  std::erase_if(informed_members_, [&](Member member) { return !view.HasMember(member); });
  if (informed_members_.empty()) {
    if (may_be_bypassed_) {
      has_outdated_backups = !is_confirmed_;
      for (const NodeId node : participants)
        bypass_counters_[node] = buckets_.GetPresence().GetCounter(self_);
    }
    Confirm(view);
  }
  may_be_bypassed_ |= AllowsBypass(view);
  has_allowed_bypass_ |= may_be_bypassed_;

  // The origin need not be the dead node: the backup of a moving handle counts for two.
  std::erase_if(bypass_counters_, [this](const auto& entry) {
    const auto [origin, counter] = entry;
    return origin == self_ || !buckets_.IsParticipant(origin) ||
           buckets_.GetAnnouncedPresence(origin).GetCounter(self_) > counter;
  });
  return has_outdated_backups || (has_death && has_allowed_bypass_ && !bypass_counters_.empty());
}

void BackupBypass::HandleAnnouncement(const Presence& presence) {
  if (presence.IsPresent(self_)) return;
  for (const NodeId node : buckets_.GetParticipants()) {
    if (!presence.IsPresent(node)) continue;
    bypass_counters_[node] = std::max(bypass_counters_[node], presence.GetCounter(self_));
  }
}

void BackupBypass::HandleMarker(NodeId sender) {
  if (std::ranges::count(informed_members_, sender, &Member::id) != 0) Confirm(buckets_.GetView());
}

void BackupBypass::Confirm(const cluster_log::View& view) {
  informed_members_ = view.members;
  std::erase_if(informed_members_, [this](Member member) { return member.id == self_; });
  may_be_bypassed_ = AllowsBypass(view);
  is_confirmed_ = true;
}

}  // namespace godwit::records
