#include <fcntl.h>
#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/local_file.h"
#include "platform/tls/random.h"

namespace godwit::cli {
namespace {

constexpr std::size_t kTransferIdSize = 16;
constexpr std::size_t kChunkSize = std::size_t{256} << 10;
constexpr int kMaxAttemptCount = 5;

struct RestoreArguments {
  std::string path;
  bool includes_identities = false;
};

// A transfer's state is on one node, so the transfer starts again if the session has moved.
CommandTask RunTransfer(Function<CommandTask(std::string transfer_id)> transfer) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await transfer(platform::GenerateRandomBytes(kTransferIdSize));
    if (result || result.error().status != Status::kFileClosed ||
        attempt_count == kMaxAttemptCount) {
      co_return result;
    }
  }
}

CommandTask DownloadBackup(Context& context, const std::string& path, std::string transfer_id) {
  if (path == kStandardStream) co_return FailUsage(R"("-" is invalid; expected a regular file)");
  // The file has password verifiers.
  auto file = FileReplacement::Create(path, 0600);
  if (!file) co_return Fail(file.error());
  proto::AdminRequest request;
  proto::DatabaseBackupRequest& backup = *request.mutable_database_backup();
  backup.set_transfer_id(std::move(transfer_id));
  while (true) {
    const auto response = co_await context.session.SendAdminRequest(request);
    if (!response) co_return Fail(response.error());
    const proto::BackupChunk& chunk = response->database_backup();
    if (auto written = file->AppendBytes(chunk.data()); !written) co_return written;
    if (chunk.is_last()) co_return file->Commit();
    backup.set_offset(backup.offset() + chunk.data().size());
  }
}

CommandTask CreateBackup(Context& context, const std::string& path) {
  return RunTransfer([&](std::string id) { return DownloadBackup(context, path, std::move(id)); });
}

// `chunks` retains what has been read from `file`, which can be a pipe, for a later transfer.
CommandTask UploadBackup(Context& context, const RestoreArguments& arguments, int file,
                         std::vector<std::string>& chunks, std::string transfer_id) {
  proto::AdminRequest request;
  request.mutable_database_restore()->set_includes_identities(arguments.includes_identities);
  proto::BackupChunk& chunk = *request.mutable_database_restore()->mutable_chunk();
  chunk.set_transfer_id(std::move(transfer_id));
  for (std::size_t index = 0; !chunk.is_last(); ++index) {
    if (index == chunks.size()) {
      auto read = ReadBytes(file, kChunkSize, chunks.emplace_back(), arguments.path);
      if (!read) co_return read;
    }
    chunk.set_offset(index * kChunkSize);
    chunk.set_data(chunks[index]);
    chunk.set_is_last(chunk.data().size() < kChunkSize);
    if (auto sent = co_await SendChange(context, request); !sent) co_return sent;
  }
  co_return {};
}

CommandTask RestoreBackup(Context& context, const RestoreArguments& arguments) {
  const int descriptor = open(arguments.path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) co_return FailSystemCall("open", arguments.path);
  const platform::UniqueDescriptor file(descriptor);
  std::vector<std::string> chunks;
  auto uploaded = co_await RunTransfer([&](std::string id) {
    return UploadBackup(context, arguments, *file, chunks, std::move(id));
  });
  if (!uploaded) co_return uploaded;
  if (!arguments.includes_identities) {
    PrintDiagnostic(
        "Restored the databases. Users, ID mappings and shares are unchanged; "
        "--with-identities restores them too.\n");
  }
  co_return {};
}

}  // namespace

void AddBackupCommands(Command database) {
  Command backup = database.AddCommand(
      "backup", "Save a consistent copy of all databases, users, ID mappings and shares",
      "godwit db backup godwit.backup");
  backup.AddRequired("FILE", backup.SetAction(CreateBackup), "Replaced once the copy is complete");

  Command restore =
      database.AddCommand("restore", "Replace all databases with those of a backup, atomically",
                          "godwit db restore godwit.backup --with-identities");
  RestoreArguments& arguments = restore.SetAction(RestoreBackup);
  restore.AddRequired("FILE", arguments.path, "Written by `godwit db backup`");
  restore.AddFlag("--with-identities", arguments.includes_identities,
                  "Also replace the users with their passwords, the ID mappings and the shares");
}

}  // namespace godwit::cli
