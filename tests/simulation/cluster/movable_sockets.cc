#include "simulation/cluster/movable_sockets.h"

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

class MovableSockets::ImportedSockets final : public Arrival {
 public:
  ImportedSockets(MovableSockets& owner, std::string address, std::vector<std::string> ids)
      : owner_(owner), address_(std::move(address)), ids_(std::move(ids)) {}

  void Attach() override {
    owner_.held_addresses_.insert(address_);
    for (const std::string& id : ids_) {
      for (Daemon& source : owner_.cluster_.GetDaemons()) {
        const auto& exported = source.GetSockets().exported_sockets_;
        const auto entry = exported.find(id);
        if (entry == exported.end() || entry->second->transfer_id != id) continue;
        entry->second->transfer_id.clear();
        owner_.AddSocket(*entry->second);
        entry->second->HandleImport(owner_.daemon_);
      }
    }
  }

 private:
  MovableSockets& owner_;
  std::string address_;
  std::vector<std::string> ids_;
};

std::size_t MovableSockets::Quiesce(const std::string& address) {
  held_addresses_.insert(address);
  return std::ranges::count_if(ListSockets(address), &MovableSocket::HasRequest);
}

std::vector<SessionId> MovableSockets::ListBusySessions(const std::string& address) {
  std::vector<SessionId> ids;
  for (const MovableSocket* socket : ListSockets(address)) {
    if (socket->HasRequest() && socket->session_id != SessionId{})
      ids.push_back(socket->session_id);
  }
  return ids;
}

void MovableSockets::Export(const std::string& address, ExportHandler completion) {
  std::vector<std::string> ids;
  for (MovableSocket* socket : ListSockets(address)) {
    socket->transfer_id = fmt::format("{}:{}", daemon_.GetProcess().GetMember().incarnation,
                                      exported_sockets_.size());
    exported_sockets_.emplace(socket->transfer_id, socket);
    ids.push_back(socket->transfer_id);
    socket->unlink();
    socket->HandleExport();
  }
  held_addresses_.erase(address);
  daemon_.GetProcess().GetEventLoop().Post(
      [completion = std::move(completion), ids = std::move(ids)]() mutable {
        completion(std::move(ids));
      });
}

void MovableSockets::Reset(const std::string& address) {
  held_addresses_.erase(address);
  for (MovableSocket* socket : ListSockets(address)) socket->HandleReset();
}

std::unique_ptr<MovableSockets::Arrival> MovableSockets::Import(std::string address,
                                                                std::vector<std::string> states) {
  return std::make_unique<ImportedSockets>(*this, std::move(address), std::move(states));
}

void MovableSockets::Resume(const std::string& address) {
  held_addresses_.erase(address);
  for (MovableSocket* socket : ListSockets(address)) socket->HandleResumption();
}

std::vector<MovableSocket*> MovableSockets::ListSockets(const std::string& address) {
  std::vector<MovableSocket*> sockets;
  for (MovableSocket& socket : sockets_) {
    if (socket.address == address) sockets.push_back(&socket);
  }
  return sockets;
}

}  // namespace godwit::simulation
