#include "sessions/continuity/tree_options_codec.h"

#include "access/token.h"

namespace godwit::sessions {
namespace {

namespace wire = proto::handover;

access::TokenPointer DecodeToken(const wire::TreeOptions::Token& token, const Credentials& ids) {
  access::TokenOptions user{.user_sid = access::ParseSid(token.user_sid()).value(),
                            .uid = ids.uid,
                            .gid = ids.gid,
                            .supplementary_gids = ids.supplementary_gids,
                            .is_guest = token.is_guest(),
                            .is_administrator = token.is_administrator(),
                            .is_backup_operator = token.is_backup_operator(),
                            .has_backup_intent = token.has_backup_intent()};
  for (const std::string& sid : token.group_sids()) {
    user.group_sids.push_back(access::ParseSid(sid).value());
  }
  return std::make_shared<access::Token>(std::move(user));
}

}  // namespace

void EncodeTreeOptions(const files::TreeOptions& options, wire::TreeOptions& message) {
  message.set_root_path(options.root_path);
  message.set_file_system_id(options.file_system_id);
  message.set_volume_id(options.volume.id);
  message.set_colocated_path(options.volume.colocated_path);
  message.set_is_read_only(options.is_read_only);
  message.set_home_path(options.home_path);
  message.set_home_share(options.home_share);
  message.set_path_in_share(options.path_in_share);
  message.set_max_cache_age(options.max_cache_age.count());
  if (const auto time = options.traverse_bypass_time)
    message.set_traverse_bypass_time(time->time_since_epoch().count());
  message.set_is_storage_exclusive(options.is_storage_exclusive);
  message.set_is_dfs_root(options.is_dfs_root);
  message.set_hides_unreadable_entries(options.hides_unreadable_entries);
  if (!options.credentials) return;
  message.mutable_credentials()->set_uid(options.credentials->uid);
  message.mutable_credentials()->set_gid(options.credentials->gid);
  const auto& gids = options.credentials->supplementary_gids;
  message.mutable_credentials()->mutable_supplementary_gids()->Assign(gids.begin(), gids.end());
  if (!options.token) return;
  const access::TokenOptions& user = options.token->GetOptions();
  wire::TreeOptions::Token& token = *message.mutable_token();
  token.set_user_sid(access::FormatSid(user.user_sid));
  for (const access::Sid& sid : user.group_sids) token.add_group_sids(access::FormatSid(sid));
  token.set_is_guest(user.is_guest);
  token.set_is_administrator(user.is_administrator);
  token.set_is_backup_operator(user.is_backup_operator);
  token.set_has_backup_intent(user.has_backup_intent);
}

files::TreeOptions DecodeTreeOptions(const wire::TreeOptions& message,
                                     const access::IdentityMap& identities) {
  files::TreeOptions options{message.root_path(), message.file_system_id(), message.is_read_only()};
  options.volume = {message.volume_id(), message.colocated_path()};
  options.home_path = message.home_path();
  options.home_share = message.home_share();
  options.path_in_share = message.path_in_share();
  options.max_cache_age = Duration(message.max_cache_age());
  if (message.has_traverse_bypass_time())
    options.traverse_bypass_time.emplace(std::chrono::seconds(message.traverse_bypass_time()));
  options.is_storage_exclusive = message.is_storage_exclusive();
  options.is_dfs_root = message.is_dfs_root();
  options.hides_unreadable_entries = message.hides_unreadable_entries();
  if (!message.has_credentials()) return options;
  const wire::TreeOptions::Credentials& ids = message.credentials();
  options.credentials = {
      ids.uid(), ids.gid(), {ids.supplementary_gids().begin(), ids.supplementary_gids().end()}};
  if (!message.has_token()) return options;
  options.token = DecodeToken(message.token(), *options.credentials);
  options.identities = &identities;
  return options;
}

}  // namespace godwit::sessions
