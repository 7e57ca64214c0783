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
  if (options_.is_backup_operator) sids_.insert(kBackupOperatorsSid);
}

TokenPointer EnableBackupIntent(TokenPointer token) {
  const TokenOptions& user = token->GetOptions();
  if (user.has_backup_intent || !(user.is_administrator || user.is_backup_operator)) return token;
  TokenOptions options = user;
  options.has_backup_intent = true;
  return std::make_shared<const Token>(std::move(options));
}

}  // namespace godwit::access
