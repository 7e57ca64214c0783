#pragma once

#include "files/file_service.h"
#include "identity/identity_service.h"

namespace godwit::inspection {

// Returns the options for an administrator's command. They have the daemon's credentials: an
// administrator need not be on the share's access lists, or in those of its directories.
inline files::TreeOptions MakePrivilegedOptions(const proto::ShareEntry& share) {
  files::TreeOptions options{.root_path = share.path(),
                             .file_system_id = share.file_system_id(),
                             .volume = identity::GetVolumeIdentity(share)};
  options.token = std::make_shared<access::Token>(
      access::TokenOptions{.user_sid = access::MakeUnixSid({access::UnixIdType::kUser, 0}),
                           .is_administrator = true,
                           .has_backup_intent = true});
  return options;
}

}  // namespace godwit::inspection
