#pragma once

#include <optional>
#include <string>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "effects/semaphore.h"
#include "effects/storage.h"
#include "godwit/proto/identity.pb.h"
#include "identity/cryptography.h"

namespace godwit::identity {

// Creates and checks password verifiers.
//
// A check normally decrypts the NT hash, whether the password is right or wrong, so neither a mass
// reconnection nor a flood of wrong passwords builds a queue. The slow hash is checked only for a
// verifier that was created under another cluster secret; see journal/password-verifiers.md.
class PasswordChecker {
 public:
  PasswordChecker(Environment environment, Storage& storage, Cryptography& cryptography);

  Task<proto::PasswordVerifier> CreateVerifier(std::string password);

  // Returns kSuccess, kLogonFailure, or kRetry if too many slow checks are queued.
  Task<Status> CheckPassword(const proto::PasswordVerifier& verifier, const std::string& password);

 private:
  // Returns nullopt if the NT hash of the right password is not known.
  std::optional<Status> CheckNtHash(const proto::PasswordVerifier& verifier,
                                    const std::string& password);
  Task<Status> CheckDerivedKey(const proto::PasswordVerifier& verifier,
                               const std::string& password);
  Task<std::string> DeriveKey(const std::string& password, const std::string& salt);

  Environment environment_;
  Storage& storage_;
  Cryptography& cryptography_;
  Semaphore slow_hashes_;
  // By salt: the NT hashes of the passwords that passed a slow check.
  boost::unordered_flat_map<std::string, std::string> verified_hashes_;
};

}  // namespace godwit::identity
