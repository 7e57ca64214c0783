#include "identity/password_checker.h"

#include "identity/constant_time.h"

namespace godwit::identity {
namespace {

constexpr std::size_t kSaltSize = 16;
constexpr std::size_t kMaxConcurrentHashCount = 2;
constexpr std::size_t kMaxQueuedHashCount = 64;

}  // namespace

PasswordChecker::PasswordChecker(Environment environment, Storage& storage,
                                 Cryptography& cryptography)
    : environment_(environment),
      storage_(storage),
      cryptography_(cryptography),
      slow_hashes_(environment.scheduler, kMaxConcurrentHashCount) {}

Task<proto::PasswordVerifier> PasswordChecker::CreateVerifier(std::string password) {
  proto::PasswordVerifier verifier;
  verifier.set_salt(cryptography_.GenerateRandomBytes(kSaltSize));
  verifier.set_derived_key(
      co_await slow_hashes_.RunWithPermit(DeriveKey(password, verifier.salt())));
  verifier.set_sealed_nt_hash(cryptography_.SealNtHash(cryptography_.ComputeNtHash(password)));
  co_return verifier;
}

Task<Status> PasswordChecker::CheckPassword(const proto::PasswordVerifier& verifier,
                                            const std::string& password) {
  if (const auto status = CheckNtHash(verifier, password)) co_return *status;
  if (slow_hashes_.GetTaskCount() >= kMaxQueuedHashCount) co_return Status::kRetry;
  co_return co_await slow_hashes_.RunWithPermit(CheckDerivedKey(verifier, password));
}

std::optional<Status> PasswordChecker::CheckNtHash(const proto::PasswordVerifier& verifier,
                                                   const std::string& password) {
  std::optional<std::string> expected = cryptography_.UnsealNtHash(verifier.sealed_nt_hash());
  if (!expected) {
    const auto verified = verified_hashes_.find(verifier.salt());
    if (verified == verified_hashes_.end()) return std::nullopt;
    expected = verified->second;
  }
  const std::string actual = cryptography_.ComputeNtHash(password);
  return AreEqualInConstantTime(actual, *expected) ? Status::kSuccess : Status::kLogonFailure;
}

Task<Status> PasswordChecker::CheckDerivedKey(const proto::PasswordVerifier& verifier,
                                              const std::string& password) {
  // An earlier logon in the queue may have verified this user.
  if (const auto status = CheckNtHash(verifier, password)) co_return *status;
  const std::string actual = co_await DeriveKey(password, verifier.salt());
  if (!AreEqualInConstantTime(actual, verifier.derived_key())) co_return Status::kLogonFailure;
  verified_hashes_[verifier.salt()] = cryptography_.ComputeNtHash(password);
  co_return Status::kSuccess;
}

Task<std::string> PasswordChecker::DeriveKey(const std::string& password, const std::string& salt) {
  environment_.counters.Increment("identity.key_derived");
  co_return co_await storage_.Run(
      [&](FileSystem& /*file_system*/) { return cryptography_.DeriveKey(password, salt); });
}

}  // namespace godwit::identity
