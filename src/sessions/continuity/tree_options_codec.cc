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

void EncodeLiveRoot(const files::LiveRoot& root, wire::TreeOptions::LiveRoot& message) {
  message.set_path(root.path);
  message.set_file_system_id(root.file_system_id);
  message.set_volume_id(root.volume.id);
  message.set_colocated_path(root.volume.colocated_path);
  message.set_version_time(root.version_time.time_since_epoch().count());
}

files::LiveRoot DecodeLiveRoot(const wire::TreeOptions::LiveRoot& message) {
  return {message.path(),
          message.file_system_id(),
          {message.volume_id(), message.colocated_path()},
          files::VersionTime(std::chrono::seconds(message.version_time()))};
}

}  // namespace

void EncodeTreeOptions(const files::TreeOptions& options, wire::TreeOptions& message) {
  // A new field does not compile until it is named here. `identities` is the destination's own,
  // and it reads `requires_existing_home` from the share.
  const auto& [root_path, file_system_id, is_read_only, credentials, volume, user_token, identities,
               max_cache_age, path_in_share, traverse_bypass_time, hides_unreadable_entries,
               is_dfs_root, is_storage_exclusive, home_path, home_share, requires_existing_home,
               blocked_names, recycle_days, user_name, is_continuously_available, live_root] =
      options;
  message.set_root_path(root_path);
  message.set_file_system_id(file_system_id);
  message.set_volume_id(volume.id);
  message.set_colocated_path(volume.colocated_path);
  message.set_is_read_only(is_read_only);
  message.set_home_path(home_path);
  message.set_home_share(home_share);
  message.set_path_in_share(path_in_share);
  message.set_max_cache_age(max_cache_age.count());
  if (traverse_bypass_time)
    message.set_traverse_bypass_time(traverse_bypass_time->time_since_epoch().count());
  message.set_is_storage_exclusive(is_storage_exclusive);
  message.set_is_dfs_root(is_dfs_root);
  message.set_hides_unreadable_entries(hides_unreadable_entries);
  if (blocked_names) message.set_blocked_names(*blocked_names);
  message.set_recycle_days(recycle_days);
  message.set_user_name(user_name);
  message.set_is_continuously_available(is_continuously_available);
  if (live_root) EncodeLiveRoot(*live_root, *message.mutable_live_root());
  if (!credentials) return;
  message.mutable_credentials()->set_uid(credentials->uid);
  message.mutable_credentials()->set_gid(credentials->gid);
  const auto& gids = credentials->supplementary_gids;
  message.mutable_credentials()->mutable_supplementary_gids()->Assign(gids.begin(), gids.end());
  if (!user_token) return;
  const access::TokenOptions& user = user_token->GetOptions();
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
  if (message.has_blocked_names())
    options.blocked_names = std::make_shared<std::string>(message.blocked_names());
  options.recycle_days = message.recycle_days();
  options.user_name = message.user_name();
  options.is_continuously_available = message.is_continuously_available();
  if (message.has_live_root())
    options.live_root = std::make_shared<files::LiveRoot>(DecodeLiveRoot(message.live_root()));
  if (!message.has_credentials()) return options;
  const wire::TreeOptions::Credentials& ids = message.credentials();
  options.credentials = {
      ids.uid(), ids.gid(), {ids.supplementary_gids().begin(), ids.supplementary_gids().end()}};
  if (!message.has_token()) return options;
  options.token = DecodeToken(message.token(), *options.credentials);
  options.identities = &identities;
  return options;
}

Task<Result<files::TreePointer>> ConnectMovedTree(files::FileService& files,
                                                  files::TreeOptions options) {
  if (!options.live_root) co_return co_await files.ConnectTree(std::move(options));
  const files::LiveRoot& root = *options.live_root;
  files::TreeOptions live_options = options;
  live_options.root_path = root.path;
  live_options.file_system_id = root.file_system_id;
  live_options.volume = root.volume;
  live_options.live_root = nullptr;
  auto tree = co_await files.ConnectTree(std::move(live_options));
  if (tree) tree = co_await files.ConnectVersion(**tree, root.version_time);
  // Another snapshot can have replaced it.
  if (tree && (*tree)->options.file_system_id != options.file_system_id)
    co_return Fail(Status::kBadNetworkName);
  co_return tree;
}

}  // namespace godwit::sessions
