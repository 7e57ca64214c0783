#pragma once

#include <cstdint>
#include <vector>

#include <boost/json/array.hpp>

#include "base/function.h"
#include "bench/driver/connect.h"
#include "bench/driver/host_group.h"
#include "bench/history/operation.h"
#include "client/configuration.h"
#include "godwit/proto/admin.pb.h"

// These functions need an administrator's configuration, and exit the program on failure.
namespace godwit::bench {

proto::ClusterStatusResponse QueryClusterStatus(const client::Configuration& configuration);

// Makes the nodes see the files that were written directly on the storage. A failure is only
// printed.
void RefreshShare(const client::Configuration& configuration);

// Describes the recoveries that ended in a generation after `generation`. A failure is only
// printed, because exiting would discard the run's other results.
boost::json::array QueryRecoveries(const client::Configuration& configuration,
                                   std::uint64_t generation);

// Returns when the recoveries since `start_time` ended, to within 1 s. A failure is only printed.
std::vector<Timestamp> QueryRecoveryTimes(const client::Configuration& configuration,
                                          Timestamp start_time);

// Returns a function that sends `signal_number` to the process of `node`, which must be on this
// host.
Callback MakeSignalSender(const client::Configuration& configuration,
                          const proto::ClusterStatusResponse::Node& node, int signal_number);

// Returns the SMB endpoint of each public address that a node holds.
std::vector<platform::Endpoint> FindPublicServers(const client::Configuration& configuration);

// Gives `user_count` ordinary users a new random password and write access to the share. Creates
// those that do not exist. The coordinator does that for all `hosts`.
SmbAccess PrepareSmbAccess(const client::Configuration& configuration, std::uint32_t user_count,
                           const HostGroup& hosts);

}  // namespace godwit::bench
