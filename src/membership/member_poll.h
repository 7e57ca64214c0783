#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "effects/wait_queue.h"

namespace godwit::membership {

// Sends a request to every member, including this node, and collects the responses. `Message` is a
// module's top-level message, with the fields `request_id` and `response`.
template <typename Message>
class MemberPoll {
 public:
  using Response = Message::Response;
  using Responses = std::map<NodeId, Response>;

  struct Outcome {
    Responses responses;
    std::vector<Member> silent_members;
  };

  MemberPoll(Scheduler& scheduler, PeerSender<Message> send)
      : scheduler_(scheduler), send_(std::move(send)) {}

  void HandleView(const cluster_log::View& view) {
    view_ = view;
    live_members_ = view.members;
    live_members_.insert(live_members_.end(), view.evicted.begin(), view.evicted.end());
    for (auto& [request_id, poll] : polls_) {
      poll.StopAwaiting([&](Member member) { return !IsAwaited(member, poll.needs_lease); });
    }
  }

  void HandleResponse(NodeId sender, const Message& message) {
    const auto entry = polls_.find(message.request_id());
    if (entry == polls_.end()) return;
    entry->second.outcome.responses.emplace(sender, message.response());
    entry->second.StopAwaiting([sender](Member member) { return member.id == sender; });
  }

  const cluster_log::View& GetView() const { return view_; }
  // Returns the members, and the evicted incarnations that are not yet declared dead.
  const std::vector<Member>& GetLiveMembers() const { return live_members_; }
  bool IsLive(Member member) const {
    return std::ranges::find(live_members_, member) != live_members_.end();
  }

  // Completes when each node that is live now has responded or is declared dead, or when `timeout`
  // expires. With `needs_lease`, it also does not await an evicted node whose lease has ended.
  Task<Outcome> AskMembers(Function<Message(NodeId)> make_request, std::optional<Duration> timeout,
                           bool needs_lease = false) {
    const std::uint64_t request_id = ++last_request_id_;
    Poll& poll = polls_.try_emplace(request_id, scheduler_).first->second;
    poll.needs_lease = needs_lease;
    poll.outcome.silent_members = live_members_;
    std::erase_if(poll.outcome.silent_members,
                  [&](Member member) { return !IsAwaited(member, needs_lease); });
    for (const Member member : view_.members) {
      Message request = make_request(member.id);
      request.set_request_id(request_id);
      send_(member.id, std::move(request));
    }

    Timer timer(scheduler_);
    if (timeout) timer.Start(*timeout, [&poll] { poll.completion.NotifyAll(); });
    if (!poll.outcome.silent_members.empty()) co_await poll.completion.Wait();
    co_return std::move(polls_.extract(request_id).mapped().outcome);
  }

  Task<Responses> AskMembers(Message request) {
    co_return (co_await AskMembers([&request](NodeId) { return request; }, std::nullopt)).responses;
  }

  // Returns nullopt if the node is declared dead before it has responded; for `needs_lease`, see
  // AskMembers. With `is_bypassable`, also at a call of BypassMember.
  Task<std::optional<Response>> AskMember(NodeId node, Message request, bool needs_lease = false,
                                          bool is_bypassable = false) {
    const auto member = std::ranges::find(live_members_, node, &Member::id);
    if (member == live_members_.end() || !IsAwaited(*member, needs_lease)) co_return std::nullopt;
    request.set_request_id(++last_request_id_);
    const auto poll = polls_.try_emplace(last_request_id_, scheduler_).first;
    poll->second.outcome.silent_members = {*member};
    poll->second.needs_lease = needs_lease;
    poll->second.is_bypassable = is_bypassable;
    send_(node, std::move(request));
    co_await poll->second.completion.Wait();
    Responses responses = std::move(polls_.extract(poll).mapped().outcome.responses);
    if (responses.empty()) co_return std::nullopt;
    co_return std::move(responses.begin()->second);
  }

  void BypassMember(NodeId node) {
    for (auto& [request_id, poll] : polls_) {
      if (poll.is_bypassable)
        poll.StopAwaiting([node](Member member) { return member.id == node; });
    }
  }

  void SendMessage(NodeId recipient, Message message) { send_(recipient, std::move(message)); }

  void SendResponse(NodeId recipient, std::uint64_t request_id, Response response) {
    if (request_id == 0) return;
    Message message;
    message.set_request_id(request_id);
    *message.mutable_response() = std::move(response);
    send_(recipient, std::move(message));
  }

 private:
  struct Poll {
    explicit Poll(Scheduler& scheduler) : completion(scheduler) {}

    void StopAwaiting(const auto& is_selected) {
      std::erase_if(outcome.silent_members, is_selected);
      if (outcome.silent_members.empty()) completion.NotifyAll();
    }

    Outcome outcome;
    WaitQueue completion;
    bool needs_lease = false;
    bool is_bypassable = false;
  };

  bool IsAwaited(Member member, bool needs_lease) const {
    return needs_lease && view_.have_evicted_leases_ended ? view_.HasMember(member)
                                                          : IsLive(member);
  }

  Scheduler& scheduler_;
  PeerSender<Message> send_;
  cluster_log::View view_;
  std::vector<Member> live_members_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, Poll> polls_;
};

}  // namespace godwit::membership
