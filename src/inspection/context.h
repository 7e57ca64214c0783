#pragma once

#include "addresses/address_service.h"
#include "files/file_service.h"
#include "godwit/proto/inspection.pb.h"
#include "identity/identity_service.h"
#include "inspection/claim_ages.h"
#include "inspection/report.h"
#include "membership/member_poll.h"
#include "records/record_manager.h"
#include "records/recovery/recovery.h"
#include "sessions/session_manager.h"

namespace godwit::inspection {

using Message = proto::InspectionMessage;
using Poll = membership::MemberPoll<Message>;

// A member that has not answered by then is reported as silent.
inline constexpr Duration kResponseTimeout = 3s;

// Read access with the daemon's credentials.
inline files::TreeOptions GetDaemonTreeOptions(const proto::ShareEntry& share) {
  return {.root_path = share.path(),
          .file_system_id = share.file_system_id(),
          .is_read_only = true,
          .volume = identity::GetVolumeIdentity(share)};
}

// The parts of one node that an administrator can inspect.
struct Modules {
  Environment environment;
  Storage& storage;
  records::RecordManager& records;
  const recovery::Recovery& recovery;
  const addresses::AddressService& addresses;
  identity::IdentityService& identities;
  files::FileService& files;
  sessions::SessionManager& sessions;
};

struct Context : Modules {
  Context(const Modules& modules, PeerSender<Message> send)
      : Modules(modules), poll(environment.scheduler, std::move(send)) {}

  std::uint32_t GetNodeId() const { return ToInteger(environment.self.id); }

  Task<Poll::Outcome> AskMembers(Message request, Duration timeout = kResponseTimeout) {
    co_return co_await poll.AskMembers([&request](NodeId) { return request; }, timeout);
  }

  Poll poll;
  ClaimAges ages{environment.scheduler, records.GetClaims()};
};

}  // namespace godwit::inspection
