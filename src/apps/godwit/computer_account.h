#pragma once

#include <string>

#include "apps/godwit/errors.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli {

struct ComputerAccountOptions {
  std::string realm;
  std::string controller;  // Empty selects one of the SRV records.
  std::string user;        // Of the domain, who may create the account.
  std::string password;
  std::string server_name;  // The DNS name of the cluster. Its first label names the account.
  std::string organizational_unit;
  bool reuses_account = false;
};

// Creates the account with `adcli`, and returns its keys. Neither they nor the password reach a
// disk or a command line.
Result<proto::Keytab, Error> CreateComputerAccount(const ComputerAccountOptions& options);

}  // namespace godwit::cli
