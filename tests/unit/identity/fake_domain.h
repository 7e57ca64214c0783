#pragma once

#include <map>
#include <string>

#include "identity/domain_backend.h"

namespace godwit::identity {

// A domain whose tickets are the keys of `logons`.
struct FakeDomain final : DomainBackend {
  static constexpr access::Sid kSid{5, {21, 1, 2, 3}};

  // Also issues a ticket, which is `account_name`.
  void SetUser(const std::string& account_name, std::uint32_t relative_id,
               std::vector<access::Sid> group_sids = {}) {
    accounts[account_name] = {kSid.GetMember(relative_id), name + '\\' + account_name};
    logons[account_name] = {accounts[account_name], std::move(group_sids)};
  }

  Answer<DomainLogon> AcceptTicket(DomainCredentialsPointer /*credentials*/, std::string token,
                                   LogonProtocol /*protocol*/) override {
    co_return logons.at(token);
  }

  Answer<DomainLogon> VerifyNtlmResponse(DomainCredentialsPointer /*credentials*/,
                                         NtlmExchange exchange) override {
    co_return logons.at(exchange.user_name);
  }

  Answer<DomainDescription> DescribeDomain(DomainCredentialsPointer /*credentials*/) override {
    co_return DomainDescription{name, kSid, "controller"};
  }

  Answer<proto::PendingPassword> GeneratePassword(
      DomainCredentialsPointer /*credentials*/) override {
    proto::PendingPassword pending;
    pending.set_password("password " + std::to_string(++generated_count));
    pending.mutable_keytab()->add_keys()->set_version(100 + generated_count);
    co_return pending;
  }

  Answer<proto::Keytab> ApplyPendingPassword(DomainCredentialsPointer credentials) override {
    password = credentials->pending.password();
    if (loses_answers) co_return Fail(std::string("timeout"));
    co_return credentials->pending.keytab();
  }

  Answer<AccountList> FindAccounts(DomainCredentialsPointer /*credentials*/,
                                   std::vector<std::string> queries) override {
    AccountList found(queries.size());
    for (std::size_t index = 0; index < queries.size(); ++index) {
      if (accounts.contains(queries[index])) found[index] = accounts[queries[index]];
    }
    co_return found;
  }

  Answer<LogonList> FindEnabledUsers(DomainCredentialsPointer /*credentials*/,
                                     std::vector<std::string> /*sids*/) override {
    co_return Fail(std::string("no controller"));
  }

  std::string name = "CORP";
  std::string password;
  std::uint32_t generated_count = 0;
  bool loses_answers = false;
  std::map<std::string, DomainAccount> accounts;
  std::map<std::string, DomainLogon> logons;
};

}  // namespace godwit::identity
