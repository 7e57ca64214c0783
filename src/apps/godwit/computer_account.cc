#include "apps/godwit/computer_account.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "apps/godwit/process.h"
#include "apps/godwit/text_input.h"
#include "domain/keytab.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::cli {
namespace {

constexpr std::size_t kMaxComputerNameSize = 15;
constexpr std::size_t kMaxOutputSize = 1 << 20;
constexpr std::string_view kEmptyKeytab = "\x05\x02";
constexpr int kProgramNotFoundExitCode = 127;

// A file in memory, which child processes inherit.
struct MemoryFile {
  static Result<MemoryFile, Error> Create(std::string_view content) {
    MemoryFile file{platform::UniqueDescriptor(memfd_create("domain-join", 0))};
    if (pwrite(*file.descriptor, content.data(), content.size(), 0) != std::ssize(content))
      return FailSystemCall("create", "a file in memory");
    return file;
  }

  std::string GetPath() const { return fmt::format("/proc/self/fd/{}", *descriptor); }

  platform::UniqueDescriptor descriptor;
};

// Fails with what the program has printed.
CommandResult RunAdcli(const ComputerAccountOptions& options, std::vector<std::string> command) {
  command.insert(command.begin(), "adcli");
  command.insert(command.end(), {"--domain=" + absl::AsciiStrToLower(options.realm),
                                 "--login-user=" + options.user, "--stdin-password"});
  if (!options.controller.empty()) command.push_back("--domain-controller=" + options.controller);
  const auto input = MemoryFile::Create(options.password);
  const auto output = MemoryFile::Create("");
  if (!input || !output) return Fail(input ? output.error() : input.error());
  const auto child = StartProcess(std::move(command), [&] {
    dup2(*input->descriptor, STDIN_FILENO);
    dup2(*output->descriptor, STDOUT_FILENO);
    dup2(*output->descriptor, STDERR_FILENO);
  });
  if (!child) return Fail(child.error());
  int status = 0;
  if (waitpid(*child, &status, 0) < 0) return FailSystemCall("wait for", "adcli");
  if (GetShellExitCode(status) == 0) return {};
  if (GetShellExitCode(status) == kProgramNotFoundExitCode)
    return FailLocally("--user needs the program adcli; install it, or use --keytab");
  const auto text = ReadTextFile(output->GetPath(), kMaxOutputSize);
  if (!text) return Fail(text.error());
  return FailLocally(fmt::format("cannot join realm={:?} as user={:?}: {:?}", options.realm,
                                 options.user, std::string(absl::StripAsciiWhitespace(*text))));
}

}  // namespace

Result<proto::Keytab, Error> CreateComputerAccount(const ComputerAccountOptions& options) {
  const std::string name =
      absl::AsciiStrToUpper(options.server_name.substr(0, options.server_name.find('.')));
  const auto is_valid = [](char each) { return absl::ascii_isalnum(each) || each == '-'; };
  if (name.empty() || name.size() > kMaxComputerNameSize || name.starts_with('-') ||
      !std::ranges::all_of(name, is_valid)) {
    return FailUsage(fmt::format(
        "--name {:?} is invalid; expected at most {} letters, digits or hyphens before a period",
        options.server_name, kMaxComputerNameSize));
  }
  // A join resets the password of an existing account, and so locks out the server that has it.
  if (!options.reuses_account) {
    const CommandResult shown = RunAdcli(options, {"show-computer", name});
    if (shown) {
      return FailUsage(fmt::format(
          "the domain already has the account {}$; choose another --name, or add --reuse-account "
          "if no other server uses it",
          name));
    }
    if (!absl::StrContains(shown.error().message, "No computer account for"))
      return Fail(shown.error());
  }
  const auto keytab = MemoryFile::Create(kEmptyKeytab);
  if (!keytab) return Fail(keytab.error());
  std::vector<std::string> command{"join", "--computer-name=" + name, "--service-name=cifs",
                                   "--host-fqdn=" + options.server_name,
                                   "--host-keytab=" + keytab->GetPath()};
  if (!options.organizational_unit.empty())
    command.push_back("--domain-ou=" + options.organizational_unit);
  return RunAdcli(options, std::move(command)).and_then([&]() -> Result<proto::Keytab, Error> {
    auto keys = domain::ReadKeytab(keytab->GetPath());
    if (!keys) return FailLocally(fmt::format("cannot read adcli's keytab: {}", keys.error()));
    return *std::move(keys);
  });
}

}  // namespace godwit::cli
