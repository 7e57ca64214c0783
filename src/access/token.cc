#include "access/token.h"

#include <utility>

namespace godwit::access {

Token::Token(TokenOptions options)
    : options_(std::move(options)), sids_(options_.group_sids.begin(), options_.group_sids.end()) {
  sids_.insert({options_.user_sid, kEveryoneSid, kNetworkSid,
                MakeUnixSid({UnixIdType::kUser, options_.uid}),
                MakeUnixSid({UnixIdType::kGroup, options_.gid})});
  for (const std::uint32_t gid : options_.supplementary_gids) {
    sids_.insert(MakeUnixSid({UnixIdType::kGroup, gid}));
  }
  if (options_.is_guest) {
    sids_.insert(kGuestsSid);
  } else {
    sids_.insert({kAuthenticatedUsersSid, kUsersSid});
  }
  if (options_.is_administrator) sids_.insert(kAdministratorsSid);
}

}  // namespace godwit::access
