#pragma once

#include <memory>
#include <string>

#include "bench/sessions/protocol_session.h"
#include "frontend/smb/client_connection.h"
#include "simulation/cluster/daemon.h"

namespace godwit::simulation {

// godwit-bench's SMB client, connected without latency to the SMB front end of a simulated node.
// Each method runs the simulation until the answer, and aborts on an unexpected one.
class Desktop {
 public:
  using Handle = bench::RemoteHandle;

  // Logs on as `user`, whose password is kPassword.
  Desktop(Simulation& simulation, Daemon& daemon, const std::string& user);

  // The handle has a lease and is durable.
  Handle Open(const std::string& path, bench::OpenMode mode);
  void OpenAbsentName(const std::string& path);
  void Close(Handle handle);
  void Lock(Handle handle, bench::Range range);
  void Unlock(Handle handle, bench::Range range);
  void Read(Handle handle, std::uint64_t size);
  void Write(Handle handle, std::uint64_t size);
  void Flush(Handle handle);
  void Stat(const std::string& path);
  void List(const std::string& path, std::size_t expected_name_count);
  void Rename(const std::string& path, const std::string& new_path);
  void Delete(const std::string& path);

 private:
  std::unique_ptr<platform::Connection> Connect(platform::Connection::Handler& client);
  char* PostFrame(std::size_t size, Function<void(std::string_view)> deliver);
  void RunRequest(std::string_view name, Task<Status> request);

  Simulation& simulation_;
  frontend::smb::ServerContext server_;
  platform::ClientSocket::Decoder decoder_;
  std::unique_ptr<bench::ProtocolSession> session_;
};

}  // namespace godwit::simulation
