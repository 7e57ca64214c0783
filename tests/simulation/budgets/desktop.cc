#include "simulation/budgets/desktop.h"

#include "bench/sessions/smb_session.h"
#include "simulation/cluster/scenario.h"
#include "simulation/memory_socket.h"

namespace godwit::simulation {

Desktop::Desktop(Simulation& simulation, Daemon& daemon, const std::string& user)
    : simulation_(simulation), server_{daemon.GetNode().GetSessionManager()} {
  Scheduler& scheduler = server_.environment.scheduler;
  const auto create_channel = [this, &scheduler](std::size_t /*server_index*/) {
    return std::make_shared<bench::SmbChannel>(scheduler,
                                               [this](auto& client) { return Connect(client); });
  };
  auto connector = std::make_unique<bench::SmbConnector>(
      scheduler, /*server_count=*/1, create_channel, /*client_id=*/0,
      bench::SmbCredentials{
          .user = user,
          .nt_hash = FakeCryptography(simulation.GetRandom()).ComputeNtHash(kPassword)});
  RunRequest("logon", connector->Connect());
  session_ = bench::MakeSmbSession(scheduler, std::move(connector), {});
}

Desktop::Handle Desktop::Open(const std::string& path, bench::OpenMode mode) {
  const bench::OpenAnswer answer = simulation_.RunTask(session_->Open(path, mode));
  GODWIT_CHECK(answer.is_durable, "the open of path={} has status={}, and no durable handle", path,
               GetStatusName(answer.status));
  return answer.handle;
}

void Desktop::OpenAbsentName(const std::string& path) {
  const Status status =
      simulation_.RunTask(session_->Open(path, {bench::kReadAccess, bench::kAllAccess})).status;
  GODWIT_CHECK(status == Status::kObjectNameNotFound, "the open of path={} has status={}", path,
               GetStatusName(status));
}

void Desktop::Close(Handle handle) { RunRequest("close", session_->Close(handle)); }

void Desktop::Lock(Handle handle, bench::Range range) {
  RunRequest("lock", session_->Lock(handle, {.range = range, .is_exclusive = true}));
}

void Desktop::Unlock(Handle handle, bench::Range range) {
  RunRequest("unlock", session_->Unlock(handle, range));
}

void Desktop::Read(Handle handle, std::uint64_t size) {
  const auto data = simulation_.RunTask(session_->Read(handle, {0, size}));
  GODWIT_CHECK(data && data->size() == size, "the read of size={} failed or was short", size);
}

void Desktop::Write(Handle handle, std::uint64_t size) {
  RunRequest("write", session_->Write(handle, 0, std::string(size, 'w')));
}

void Desktop::Flush(Handle handle) { RunRequest("flush", session_->Flush(handle)); }

void Desktop::Stat(const std::string& path) {
  GODWIT_CHECK(simulation_.RunTask(session_->GetSize(path)), "the stat of path={} failed", path);
}

void Desktop::List(const std::string& path, std::size_t expected_name_count) {
  const auto name_count = simulation_.RunTask(session_->CountNames(path, ".docx"));
  GODWIT_CHECK(name_count == expected_name_count, "the listing of path={} failed or lacks names",
               path);
}

void Desktop::Rename(const std::string& path, const std::string& new_path) {
  RunRequest("rename", session_->Rename(path, new_path, /*is_replacing=*/false));
}

void Desktop::Delete(const std::string& path) { RunRequest("deletion", session_->Delete(path)); }

std::unique_ptr<platform::Connection> Desktop::Connect(platform::Connection::Handler& client) {
  GODWIT_CHECK(!decoder_, "the desktop has lost its connection");
  const auto create_socket = [this, &client](auto decoder, auto& /*handler*/) {
    decoder_ = std::move(decoder);
    return platform::ClientSocket::Pointer(new MemorySocket([this, &client](std::size_t size) {
      return PostFrame(size, [&client](std::string_view frame) { client.HandleFrame(frame); });
    }));
  };
  const frontend::smb::ConnectionId id{};
  server_.connections.emplace(id, new frontend::smb::ClientConnection(server_, id, create_socket));
  return std::make_unique<MemoryConnection>([this](std::size_t size) {
    return PostFrame(size, [this](std::string_view frame) { decoder_(frame)(); });
  });
}

// Returns the frame's bytes, which the caller fills before `deliver` runs.
char* Desktop::PostFrame(std::size_t size, Function<void(std::string_view)> deliver) {
  std::vector<char> frame(size);
  char* const bytes = frame.data();
  server_.environment.scheduler.Post(
      [payload = std::move(frame), receiver = std::move(deliver)]() mutable {
        receiver({payload.data(), payload.size()});
      });
  return bytes;
}

void Desktop::RunRequest(std::string_view name, Task<Status> request) {
  const Status status = simulation_.RunTask(std::move(request));
  GODWIT_CHECK(status == Status::kSuccess, "the {} has status={}", name, GetStatusName(status));
}

}  // namespace godwit::simulation
