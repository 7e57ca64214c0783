#pragma once

#include "godwit/proto/inspection.pb.h"
#include "membership/member_poll.h"

namespace godwit::inspection {

using Message = proto::InspectionMessage;
using Poll = membership::MemberPoll<Message>;

// A member that has not answered by then is reported as silent.
inline constexpr Duration kResponseTimeout = 3s;

inline Task<Poll::Outcome> AskAllMembers(Poll& poll, Message request,
                                         Duration timeout = kResponseTimeout) {
  co_return co_await poll.AskMembers([&request](NodeId) { return request; }, timeout);
}

}  // namespace godwit::inspection
