#pragma once

#include <cstdint>
#include <vector>

#include "base/task.h"
#include "bench/checker/checker.h"
#include "bench/driver/client.h"
#include "bench/driver/workers.h"
#include "bench/history/data_set.h"
#include "bench/history/report.h"

namespace godwit::bench {

// What the clients of a run do. Each worker process has its own copy, and runs some of the clients
// as tasks on one event loop.
class Workload : public DataSet {
 public:
  // The parts that the set-up builds. Only the first may be written to, and has the same path IDs.
  virtual std::vector<const DataSet*> GetDataSets() const { return {this}; }

  virtual std::uint32_t GetClientCount() const = 0;

  // The client connects to this node, modulo the node count.
  virtual std::uint32_t GetClientId(std::uint32_t client_index) const { return client_index; }

  // A client that will lose its node runs in a separate set of workers. Its TLS handshake would
  // otherwise delay the clients that share its process, as it cannot between real desktops.
  // Any other client fails the run if it loses its session.
  virtual bool WillReconnect(std::uint32_t /*client_index*/) const { return false; }

  // If false, the SMB client's handles end with its session.
  virtual bool AllowsDurability(std::uint32_t /*client_index*/) const { return true; }

  // Both need SMB. If true, a client logs on with its first request, instead of before Prepare.
  virtual bool IsLogonMeasured(std::uint32_t /*client_index*/) const { return false; }
  // If true, all clients are of one user, who has no client in another workload.
  virtual bool HasOwnUser() const { return false; }

  // The number of concurrent calls of Prepare, and then of Run, for each client.
  virtual std::uint32_t GetQueueDepth() const { return 1; }

  virtual Interval GetMeasuredInterval(Timestamp start_time) const {
    return {start_time, Timestamp::max()};
  }

  // Builds the client's initial state. Its requests are checked, but not measured.
  virtual Task<> Prepare(Client& /*client*/) { co_return; }

  // Called in one process of each host, when the clients of all workers are prepared.
  virtual void HandlePrepared() { PrintDiagnostic("running"); }

  // Called at `start_time`, which is the same for all clients.
  virtual Task<> Run(Client& client, Timestamp start_time) = 0;

  // Called when Run has ended for all clients.
  virtual Task<> CleanUp(Client& /*client*/) { co_return; }

  // Called in the parent process.
  virtual void AddViolations(const Measurement& /*measurement*/,
                             std::vector<Violation>& /*violations*/) const {}
  virtual void AddResults(const Measurement& /*measurement*/,
                          boost::json::object& /*report*/) const {}
};

}  // namespace godwit::bench
