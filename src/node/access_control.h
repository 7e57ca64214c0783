#pragma once

#include <string>

#include "audit/audit_log.h"
#include "identity/identity_service.h"
#include "inspection/inspector.h"
#include "node/cluster_administration.h"
#include "node/cluster_settings.h"
#include "node/share_maintenance.h"
#include "persistent/administration.h"
#include "sessions/access_policy.h"

namespace godwit::node {

// Checks sessions against the replicated users and shares, and routes an administrator's requests
// to the modules that serve them.
class AccessControl final : public sessions::AccessPolicy {
 public:
  // `inspector` may still be under construction.
  AccessControl(identity::IdentityService& identities, audit::AuditLog& audit_log,
                persistent::Administration& databases, ClusterAdministration& cluster,
                ClusterSettings& settings, files::FileService& files, ShareMaintenance& maintenance,
                inspection::Inspector* inspector)
      : identities_(identities),
        audit_log_(audit_log),
        databases_(databases),
        cluster_(cluster),
        settings_(settings),
        files_(files),
        maintenance_(maintenance),
        inspector_(inspector) {
    settings.SetPrincipalLookup(identities.GetPrincipalLookup());
  }

  Task<Result<sessions::User>> Authenticate(sessions::LogonAttempt attempt,
                                            std::string password) override;
  bool IsUserActive(const sessions::User& user) const override {
    return identities_.IsActive(user);
  }
  Task<Result<files::TreeOptions>> AuthorizeShare(const sessions::User& user,
                                                  std::string share) override;
  Task<std::vector<std::string>> ListShares(const sessions::User& user) override {
    return identities_.ListReadableShares(user);
  }
  Task<sessions::AdminResult> Administer(const sessions::User& user,
                                         const proto::AdminRequest& request) override;
  void RecordEvent(audit::Event event) override { audit_log_.RecordEvent(std::move(event)); }
  std::shared_ptr<const void> GetChangeToken() const override {
    return audit_log_.GetChangeToken();
  }
  const access::IdentityMap& GetIdentityMap() const override {
    return identities_.GetIdentityMap();
  }
  identity::LogonService& GetLogonService() override { return identities_.GetLogonService(); }
  identity::PrincipalLookup& GetPrincipalLookup() override {
    return identities_.GetPrincipalLookup();
  }
  std::uint64_t GetVersion() const override { return identities_.GetVersion(); }

 private:
  Task<bool> MayAdminister(const sessions::User& user, const proto::AdminRequest& request);

  identity::IdentityService& identities_;
  audit::AuditLog& audit_log_;
  persistent::Administration& databases_;
  ClusterAdministration& cluster_;
  ClusterSettings& settings_;
  files::FileService& files_;
  ShareMaintenance& maintenance_;
  inspection::Inspector* inspector_;
};

}  // namespace godwit::node
