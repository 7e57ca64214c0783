#pragma once

#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "membership/member_poll.h"

namespace godwit::sessions {

// Delivers a request to the owner of a session or handle that can move meanwhile. Members answer at
// different times, so a single poll can reach a move's destination too early and its source too
// late.
//
// Each response has `departure_count`, which its node increments after the destination has a copy
// and before it gives its own up. If no count has changed since before the request was sent, the
// node that had the target then has applied the request, and the target has stayed there.
// tests/model/moved_end.pml checks this.
template <typename Message>
class OwnerPoll {
 public:
  using Poll = membership::MemberPoll<Message>;

  struct Options {
    std::optional<Duration> timeout;  // Of each poll. A silent member ends the repetitions.
    bool (*is_conclusive)(const Message::Response&) = [](const Message::Response&) {
      return false;
    };
    int max_poll_count = std::numeric_limits<int>::max();
    bool needs_lease = false;  // See MemberPoll::AskMembers.
  };

  explicit OwnerPoll(Poll& poll) : poll_(poll) {}

  // Repeats `request` until no move can have evaded it, and returns the last outcome. Returns
  // nullopt after `options.max_poll_count` polls.
  Task<std::optional<typename Poll::Outcome>> AskOwners(Message request, Options options) {
    for (int poll_count = 0; poll_count < options.max_poll_count; ++poll_count) {
      std::map<Member, std::uint64_t> earlier_counts = departure_counts_;
      const std::vector<Member> members = poll_.GetView().members;
      const std::size_t live_count =
          options.needs_lease && poll_.GetView().have_evicted_leases_ended
              ? members.size()
              : poll_.GetLiveMembers().size();
      auto outcome = co_await poll_.AskMembers([&request](NodeId) { return request; },
                                               options.timeout, options.needs_lease);
      // A node can hand its sessions over and exit before it answers, or leave orphans.
      bool may_have_missed = outcome.responses.size() < live_count;
      bool is_final = !outcome.silent_members.empty();
      departure_counts_.clear();
      for (const Member member : members) {
        const auto response = outcome.responses.find(member.id);
        if (response == outcome.responses.end()) continue;
        departure_counts_[member] = response->second.departure_count();
        may_have_missed |= departure_counts_[member] != earlier_counts[member];
        is_final |= options.is_conclusive(response->second);
      }
      if (is_final || !may_have_missed) co_return outcome;
    }
    co_return std::nullopt;
  }

 private:
  Poll& poll_;
  std::map<Member, std::uint64_t> departure_counts_;  // From the latest responses.
};

}  // namespace godwit::sessions
