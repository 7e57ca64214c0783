#include "files/member_poll.h"

#include <algorithm>

namespace godwit::files {

void MemberPoll::HandleView(const cluster_log::View& view) {
  view_ = view;
  live_members_ = view.members;
  live_members_.insert(live_members_.end(), view.evicted.begin(), view.evicted.end());
  for (auto& [request_id, poll] : polls_) {
    std::erase_if(poll.pending_members, [this](Member member) { return !IsLive(member); });
    if (poll.pending_members.empty()) poll.completion.NotifyAll();
  }
}

void MemberPoll::HandleResponse(NodeId sender, const proto::FilesMessage& message) {
  const auto entry = polls_.find(message.request_id());
  if (entry == polls_.end()) return;
  Poll& poll = entry->second;
  poll.responses.emplace(sender, message.response());
  std::erase_if(poll.pending_members, [sender](Member member) { return member.id == sender; });
  if (poll.pending_members.empty()) poll.completion.NotifyAll();
}

bool MemberPoll::IsLive(Member member) const {
  return std::ranges::find(live_members_, member) != live_members_.end();
}

Task<std::optional<MemberPoll::Responses>> MemberPoll::AskMembers(
    Function<proto::FilesMessage(NodeId)> make_request, std::optional<Duration> timeout) {
  const std::uint64_t request_id = ++last_request_id_;
  Poll& poll = polls_.try_emplace(request_id, scheduler_).first->second;
  poll.pending_members = live_members_;
  for (const Member member : view_.members) {
    proto::FilesMessage request = make_request(member.id);
    request.set_request_id(request_id);
    send_(member.id, std::move(request));
  }

  Timer timer(scheduler_);
  if (timeout) timer.Start(*timeout, [&poll] { poll.completion.NotifyAll(); });
  if (!poll.pending_members.empty()) co_await poll.completion.Wait();

  std::optional<Responses> responses;
  if (poll.pending_members.empty()) responses = std::move(poll.responses);
  polls_.erase(request_id);
  co_return responses;
}

Task<MemberPoll::Responses> MemberPoll::AskMembers(proto::FilesMessage request) {
  co_return *co_await AskMembers([&request](NodeId) { return request; }, std::nullopt);
}

void MemberPoll::SendResponse(NodeId recipient, std::uint64_t request_id, Response response) {
  if (request_id == 0) return;
  proto::FilesMessage message;
  message.set_request_id(request_id);
  *message.mutable_response() = std::move(response);
  send_(recipient, std::move(message));
}

}  // namespace godwit::files
