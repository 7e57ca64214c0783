#include "domain/winbind.h"

#include <map>

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace godwit::domain {
namespace {

constexpr char kHelperPath[] = "/usr/bin/ntlm_auth";
constexpr Duration kHelperTimeout = 10s;
constexpr std::size_t kKeyDigitCount = 32;

}  // namespace

Task<Result<std::string, std::string>> VerifyWithWinbind(platform::ProcessLauncher& launcher,
                                                         const identity::NtlmExchange& exchange) {
  // A second colon marks a value as Base64, so that a name cannot add a line.
  std::string request = fmt::format(
      "Username:: {}\nNT-Domain:: {}\nLANMAN-Challenge: {}\nNT-Response: {}\n"
      "Request-User-Session-Key: Yes\n.\n",
      absl::Base64Escape(exchange.user_name), absl::Base64Escape(exchange.domain_name),
      absl::BytesToHexString(exchange.challenge), absl::BytesToHexString(exchange.response));
  const auto output = co_await launcher.ReadCommandOutput(
      {{kHelperPath, "--helper-protocol=ntlm-server-1"}, std::move(request), kHelperTimeout});
  if (!output) co_return Fail(output.error());
  std::map<std::string, std::string> fields;
  for (const auto line : absl::StrSplit(*output, '\n')) {
    fields.insert(absl::StrSplit(line, absl::MaxSplits(": ", 1)));
  }
  const std::string& key = fields["User-Session-Key"];
  if (fields["Authenticated"] != "Yes" || key.size() != kKeyDigitCount) {
    co_return Fail(fmt::format("winbind has answered {:?}", fields["Authentication-Error"]));
  }
  co_return absl::HexStringToBytes(key);
}

}  // namespace godwit::domain
