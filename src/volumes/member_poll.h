#pragma once

#include "godwit/proto/files.pb.h"
#include "membership/member_poll.h"

namespace godwit::files {

using MemberPoll = membership::MemberPoll<proto::FilesMessage>;

}  // namespace godwit::files
