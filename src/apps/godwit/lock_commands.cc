#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/guarded_process.h"
#include "apps/godwit/remote_path.h"

namespace godwit::cli {
namespace {

struct LockArguments {
  std::string path;
  std::vector<std::string> command;
  bool is_shared = false;
  bool is_nonblocking = false;
  bool is_verbose = false;
  std::optional<double> wait_seconds;
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> length;
};

Result<client::LockOptions, Error> GetLockOptions(const LockArguments& arguments) {
  // A request without a timeout would wait for the fence of a node that may hold the range.
  constexpr Duration kMinTimeout = 1ms;
  Result<Duration, Error> timeout = client::kWaitForever;
  if (arguments.wait_seconds) timeout = ConvertSeconds("--wait", *arguments.wait_seconds);
  if (!timeout) return Fail(timeout.error());
  const auto report_wait = [&arguments] {
    if (arguments.is_verbose && !arguments.is_nonblocking)
      PrintDiagnostic("godwit: waiting for {:?}\n", arguments.path);
  };
  return client::LockOptions{
      .offset = arguments.offset,
      .length = arguments.length.value_or(UINT64_MAX - arguments.offset),
      .is_exclusive = !arguments.is_shared,
      .timeout = arguments.is_nonblocking ? kMinTimeout : std::max(*timeout, kMinTimeout),
      .queued_handler = report_wait};
}

Task<Result<client::File, Error>> OpenLockFile(client::Session& session,
                                               const LockArguments& arguments) {
  const RemotePath remote = RemotePath::Parse(arguments.path);
  // Delete access is denied: if the file were replaced, another client could lock the new one.
  client::OpenOptions options{.share_access = proto::SHARE_ACCESS_READ | proto::SHARE_ACCESS_WRITE,
                              .disposition = proto::OpenRequest::OPEN_IF,
                              .kind = proto::OpenRequest::REGULAR_FILE,
                              .fencing_tokens = true};
  if (!arguments.is_shared) options.access |= proto::ACCESS_RIGHT_WRITE_DATA;
  co_return co_await remote.GetShare(session).Open(remote.path, options);
}

CommandTask RunUnderLock(Context& context, const LockArguments& arguments) {
  if (arguments.command.empty())
    co_return FailUsage("COMMAND is missing; expected PATH -- COMMAND");
  auto options = GetLockOptions(arguments);
  if (!options) co_return Fail(options.error());
  const auto file = co_await OpenLockFile(context.session, arguments);
  if (!file) co_return FailOperation("open", arguments.path, file.error());
  const auto grant = co_await file->Lock(std::move(*options));
  if (!grant) co_return FailOperation("lock", arguments.path, grant.error());
  const Version token = grant->value();
  const std::string token_text = fmt::format("{}:{}", token.generation, token.sequence_number);
  setenv("GODWIT_FENCING_TOKEN", token_text.c_str(), 1);

  const auto exit_code = co_await GuardedProcess(*file).RunCommand(arguments.command);
  if (!exit_code) co_return Fail(exit_code.error());
  // Its success proves that the lock was held until the command had exited.
  const auto closed = co_await file->Close();
  if (!closed) co_return FailOperation("confirm the lock on", arguments.path, closed.error());
  context.exit_code = *exit_code;
  co_return {};
}

}  // namespace

void AddLockCommands(Command root) {
  Command lock =
      root.AddCommand("lock", "Run the command after -- while holding a cluster-wide lock",
                      "godwit lock data/nightly.lock -- ./backup.sh\n"
                      "godwit lock --shared --wait 30 data/parts.db -- make report");
  auto& arguments = lock.SetAction(RunUnderLock);
  lock.AddRequired("PATH", arguments.path, "SHARE/PATH of a file, which is created if absent");
  lock.AddTrailingArguments(arguments.command);
  lock.AddFlag("-s,--shared", arguments.is_shared, "Take a shared lock, not an exclusive one");
  lock.AddFlag("-n,--nonblock", arguments.is_nonblocking, "Fail instead of waiting");
  lock.AddOption("-w,--wait SECONDS", arguments.wait_seconds, "Wait at most this long");
  lock.AddOption("--offset BYTES", arguments.offset, "The start of the range (default: 0)");
  lock.AddOption("--length BYTES", arguments.length, "Its length (default: unlimited)");
  lock.AddFlag("-v,--verbose", arguments.is_verbose, "Report when the request has to wait");
}

}  // namespace godwit::cli
