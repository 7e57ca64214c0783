#pragma once

#include <map>
#include <set>
#include <string>

#include <boost/intrusive/list.hpp>

#include "base/time.h"
#include "sessions/continuity/movable_connections.h"

namespace godwit::simulation {

class Cluster;
class Daemon;

// A client's connection that moves with its public address.
class MovableSocket : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~MovableSocket() = default;

  virtual bool HasRequest() const = 0;
  // It is on no node until HandleImport, which a failure can omit.
  virtual void HandleExport() = 0;
  virtual void HandleImport(Daemon& daemon) = 0;
  virtual void HandleResumption() = 0;
  virtual void HandleReset() = 0;

  std::string address;
  SessionId session_id{};  // Only for ListBusySessions.

  std::string transfer_id;  // From its export to its import, or until its client gives up.
};

// Replaces one daemon's SMB front end in its moves.
class MovableSockets final : public sessions::MovableConnections {
 public:
  MovableSockets(Cluster& cluster, Daemon& daemon) : cluster_(cluster), daemon_(daemon) {}

  // The socket removes itself with unlink().
  void AddSocket(MovableSocket& socket) { sockets_.push_back(socket); }
  // Returns true while the socket's requests must wait.
  bool IsHeld(const MovableSocket& socket) const {
    return held_addresses_.contains(socket.address);
  }

  std::size_t CountConnections(const std::string& address) override {
    return ListSockets(address).size();
  }
  std::size_t Quiesce(const std::string& address) override;
  std::vector<SessionId> ListBusySessions(const std::string& address) override;
  void ResetBusyLogons(const std::string& /*address*/) override {}
  void Freeze(const std::string& address) override { held_addresses_.insert(address); }
  void Export(const std::string& address, ExportHandler completion) override;
  void Reset(const std::string& address) override;
  std::unique_ptr<Arrival> Import(std::string address, std::vector<std::string> states) override;
  void Resume(const std::string& address) override;

 private:
  class ImportedSockets;

  std::vector<MovableSocket*> ListSockets(const std::string& address);

  Cluster& cluster_;
  Daemon& daemon_;
  boost::intrusive::list<MovableSocket, boost::intrusive::constant_time_size<false>> sockets_;
  std::set<std::string> held_addresses_;
  std::map<std::string, MovableSocket*> exported_sockets_;  // By their transfer ID.
};

}  // namespace godwit::simulation
