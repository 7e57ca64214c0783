#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "access/identity_map.h"
#include "access/token.h"
#include "identity/records.h"
#include "identity/shares.h"
#include "identity/user.h"

namespace godwit::identity {

// What one user may do in one share.
struct ShareGrant {
  std::shared_ptr<const proto::ShareEntry> share;  // Without its lists.
  bool is_read_only = false;
  access::TokenPointer token;
  std::string home_name;  // Of the user's directory, if the share has home directories.
};

// Decides tree connects. After any change of identities every session asks again, so decoded shares
// and tokens are cached, each with the stored values from which it was built.
class ShareAuthorizer {
 public:
  explicit ShareAuthorizer(const access::IdentityMap& identities) : identities_(identities) {}

  // Fails with kBadNetworkName or kAccessDenied. While nothing that concerns it has changed, the
  // token is the same object as in an earlier grant that is still in use. Unless a share has it,
  // the name of the user's home directory selects the first home share that admits the user.
  Result<ShareGrant> AuthorizeUser(const Records& records, const User& user,
                                   const std::string& share_name);

  // Returns the names of the shares that AuthorizeUser grants, and then that of the user's home
  // directory, unless a share has it.
  std::vector<std::string> ListReadableShares(const Records& records, const User& user);

  // Returns false also if `user` is not active.
  bool IsInGroup(const Records& records, const User& user, const access::Sid& group);

 private:
  struct CachedShare {
    Access GetAccess(const std::string& user_name, const access::Token& token) const;

    std::string encoded_record;
    std::string token_revision;
    std::shared_ptr<const proto::ShareEntry> share;
    boost::unordered_flat_map<std::string, Access> user_access;  // Also for "*".
    std::vector<std::pair<access::Sid, Access>> group_access;
    bool lists_unix_group = false;  // Only then does the share's GID affect who has access.
  };
  using CachedSharePointer = std::shared_ptr<const CachedShare>;

  struct CachedToken {
    std::string encoded_user;
    std::string token_revision;
    std::weak_ptr<const access::Token> token;
  };

  Result<ShareGrant> AuthorizeHomeName(const Records& records, const User& user,
                                       const std::string& name);
  // Returns null if the share does not exist.
  const CachedShare* FindShare(const Records& records, const std::string& name,
                               const std::string& token_revision);
  const CachedSharePointer& DecodeShare(const Records& records, const std::string& folded_name,
                                        const std::string& encoded_record,
                                        const std::string& token_revision);
  // Updates `all_shares_` and `home_shares_`.
  void RefreshShareLists(const Records& records);
  // Returns null if the user was removed or disabled.
  access::TokenPointer FindToken(const Records& records, const User& user, std::uint32_t gid,
                                 const std::string& token_revision);

  const access::IdentityMap& identities_;
  boost::unordered_flat_map<std::string, CachedSharePointer> shares_;  // By folded name.
  std::string listed_revision_;                                        // Of the next two.
  std::vector<CachedSharePointer> all_shares_;
  std::vector<CachedSharePointer> home_shares_;
  // By the user's SID and domain groups, and the share's GID.
  boost::unordered_flat_map<std::tuple<std::string, DomainGroups::Digest, std::uint32_t>,
                            CachedToken>
      tokens_;
};

// Returns nullopt if `user` was removed or disabled, or is a guest, or the cluster has left the
// domain that authenticated it.
std::optional<proto::UserRecord> FindActiveUser(const Records& records, const User& user);

}  // namespace godwit::identity
