#include "apps/godwitd/daemon.h"

#include <csignal>
#include <thread>

#include "apps/godwitd/instrumentation.h"
#include "apps/godwitd/monitoring.h"
#include "apps/godwitd/process_setup.h"
#include "apps/godwitd/reconfigurator.h"
#include "domain/active_directory.h"
#include "file_store/descriptor_signature.h"
#include "frontend/native/server.h"
#include "frontend/smb/server.h"
#include "frontend/witness/server.h"
#include "node/node.h"
#include "platform/host/open_files.h"
#include "platform/network/public_addresses.h"
#include "platform/network/socket.h"
#include "platform/network/split_transport.h"
#include "platform/network/tcp_datagram_transport.h"
#include "platform/runtime/allocator.h"
#include "platform/runtime/async_log.h"
#include "platform/runtime/io_thread_pool.h"
#include "platform/runtime/signals.h"
#include "platform/storage/descriptor_key_file.h"
#include "platform/storage/inline_storage.h"
#include "platform/storage/limited_file_system.h"
#include "platform/storage/linux_project_quotas.h"
#include "platform/storage/sqlite_replica.h"
#include "platform/storage/thread_pool_storage.h"
#include "platform/tls/openssl_cryptography.h"
#include "platform/tls/random.h"

namespace godwit::daemon {
namespace {

constexpr int kRestartSignal = SIGUSR1;  // From the record loop; see `should_restart_`.
constexpr Duration kCleanExitTimeout = 1500ms;
constexpr Duration kCloseTimeout = 1s;  // It ends well before the kill timer.
// By then the peers have acknowledged a recovery's messages, and its backlog has drained.
constexpr Duration kMemoryReleaseDelay = 2s;
constexpr Duration kMemoryReleaseInterval = 15s;  // See journal/memory-under-churn.md.

// Shares and the cluster directory are compared by path. If `path` cannot be resolved, its first
// use reports the cause.
std::string ResolveSymbolicLinks(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::canonical(path, error);
  return error ? path : resolved;
}

node::Options GetNodeOptions(const Configuration& configuration, const NodeCredentials& credentials,
                             DescriptorBudget budget, platform::ConnectionRegistry& connections) {
  node::Options options = configuration.node;
  options.files.get_spare_descriptor_count = [&connections] { return connections.GetFreeCount(); };
  options.files.volumes.reserve_descriptor = [&connections] {
    return connections.ReserveDescriptor(platform::ConnectionRegistry::Purpose::kShareRoot);
  };
  options.files.max_directory_descriptor_count = budget.idle_file_count / 4;
  options.files.max_idle_descriptor_count =
      budget.idle_file_count - options.files.max_directory_descriptor_count;
  options.sessions.max_node_session_count = budget.connection_count;
  options.files.operation_descriptor_count = budget.operation_count;
  if (const auto& bootstrap = configuration.bootstrap) {
    options.bootstrap = {.administrator = bootstrap->administrator,
                         .password = credentials.bootstrap_password};
    for (const auto& [name, directory] : bootstrap->shares) {
      options.bootstrap->shares[name] = ResolveSymbolicLinks(directory);
    }
  }
  options.membership.cluster_directory = ResolveSymbolicLinks(options.membership.cluster_directory);
  for (const auto& path : {configuration.path, configuration.secret_file,
                           configuration.tls.private_key, configuration.state_directory}) {
    options.private_paths.push_back(ResolveSymbolicLinks(path));
  }
  return options;
}

frontend::smb::Options GetSmbOptions(const Configuration& configuration, DescriptorBudget budget) {
  frontend::smb::Options options = configuration.smb;
  options.max_connection_count = budget.connection_count;
  return options;
}

// An event loop and what belongs to it.
template <typename StorageType>
struct Loop {
  Loop(Member self, spdlog::logger& logger, auto... storage_arguments)
      : environment{self, events, counters, logger}, storage(events, storage_arguments...) {}

  platform::EventLoop events;
  Counters counters;
  Environment environment;
  StorageType storage;
};

// Connects the node's state machines to the platform. It is never destroyed: a node must survive a
// kill at any instant, so an orderly exit has nothing more to save.
class Daemon {
 public:
  Daemon(const Configuration& configuration, const NodeCredentials& credentials,
         DescriptorBudget budget)
      : self_{configuration.node_id, Incarnation{platform::GenerateRandomInteger() | 1}},
        log_(self_.id, configuration.log_level, configuration.log_format),
        call_limiter_(platform::CreateCallLimiter(
            ResolveSymbolicLinks(configuration.node.membership.cluster_directory),
            budget.job_count)),
        descriptor_key_(configuration.node.membership.cluster_directory, /*can_create=*/true),
        control_(self_, log_.GetControlLogger(), nullptr),
        record_(self_, log_.GetLogger(), &lease_guard_, budget.job_count, call_limiter_.get()),
        io_threads_(record_.events, configuration.io_thread_count,
                    [this](platform::IoThreadPool::Relief relief) {
                      record_.storage.SetOffloading(relief.should_offload_jobs);
                      record_.storage.SetDispatchLoop(relief.polling_loop);
                    }),
        host_(configuration.host, control_.events,
              {record_.events, lease_guard_, record_.storage.GetLoopThreadId()}, log_),
        active_directory_(record_.events, record_.environment),
        datagram_transport_(
            control_.environment, control_.events,
            {configuration.cluster_name, credentials.control_tls, configuration.control_endpoints},
            [this](NodeId peer) { node_.HandleConnectionLoss(peer); }),
        reliable_transport_(
            record_.environment, io_threads_.GetPeerLoop(),
            {configuration.cluster_name, credentials.peer_tls, configuration.peer_endpoints},
            [this](NodeId peer, bool is_stalled) { HandleLinkStall(peer, is_stalled); }),
        connection_registry_(budget.connection_count),
        address_backend_(CreateAddressBackend(configuration)),
        replica_(configuration.state_directory),
        cryptography_(credentials.cluster_secrets),
        node_({.environment = control_.environment,
               .storage = control_.storage,
               .transport = datagram_transport_,
               .host = host_,
               .extend_storage_lease = [this](Time expiry) { lease_guard_.ExtendTo(expiry); }},
              {.environment = record_.environment,
               .storage = record_.storage,
               .transport = reliable_transport_,
               .replica = replica_,
               .cryptography = cryptography_,
               .address_backend = address_backend_.get(),
               .domain_backend = &active_directory_,
               .project_quotas = &platform::GetLinuxProjectQuotas(),
               .diagnose_host = [this] { return DiagnoseHost(); },
               .handle_recovery = [this] { HandleRecovery(); },
               .daemon = &reconfigurator_},
              GetNodeOptions(configuration, credentials, budget, connection_registry_)),
        monitoring_({configuration, budget, control_.environment, record_.environment,
                     record_.events, record_.storage, cryptography_, connection_registry_, node_}),
        native_server_(record_.events, io_threads_, credentials.server_tls,
                       node_.GetSessionManager(), connection_registry_,
                       {.max_connection_count = budget.connection_count}),
        smb_server_(record_.events, io_threads_, node_.GetSessionManager(), connection_registry_,
                    GetSmbOptions(configuration, budget)),
        witness_server_(record_.events, node_.GetSessionManager(), connection_registry_,
                        {node_.GetView(), node_.GetPublicAddresses(), node_.GetSmbAddresses()}),
        witness_port_(configuration.smb.witness_port),
        smb_ports_(configuration.smb_ports),
        client_endpoint_(configuration.client_endpoints.at(self_.id)),
        reconfigurator_(record_.environment, record_.events, record_.storage, cryptography_,
                        configuration, credentials, CreateReconfigurationHandlers()) {}

  [[noreturn]] void Run() {
    files::SetDescriptorKeySource(&descriptor_key_);
    InstrumentEventLoops(control_.environment, record_.environment);
    ExitOnError(datagram_transport_.Start());
    ExitOnError(reliable_transport_.Start());
    ExitOnError(monitoring_.Start());
    address_backend_->RemoveAllAddresses();
    address_backend_->SetObserver(
        std::bind_front(&Hooks::HandleAddressChange, &monitoring_.GetHooks()));
    StartServer(native_server_, client_endpoint_.GetPort());
    for (const std::uint16_t port : smb_ports_) StartServer(smb_server_, port);
    if (witness_port_) StartServer(witness_server_, *witness_port_);
    log_.GetControlLogger().info("started: version={} pid={} incarnation={}", GODWIT_VERSION,
                                 getpid(), self_.incarnation);
    // A cluster without a key gets one now, which ends the trust in new
    // unsigned descriptors. After a failure, the first descriptor that needs the key repeats this.
    record_.events.Post([this] {
      const auto is_damaged = std::make_shared<bool>();
      record_.storage.Submit(
          [this, is_damaged](FileSystem& file_system) {
            const auto key = descriptor_key_.GetKey(file_system);
            *is_damaged = !key && key.error() == std::errc::bad_message;
          },
          [this, is_damaged] {
            if (!*is_damaged) return;
            log_.GetLogger().error(
                "the file descriptor-key in the cluster directory is damaged, so no file with a "
                "user.NTACL can be opened; restore it, or delete it and restart all nodes");
          });
    });
    std::jthread signal_thread([this] { HandleSignals(); });
    std::thread([this] {
      pthread_setname_np(pthread_self(), "record");  // The threads of the loop inherit it.
      record_.storage.RunLoop(platform::UseHugePages);
      LeaveCluster();
    }).detach();
    pthread_setname_np(signal_thread.native_handle(), "signal");
    control_.events.Run();
    host_.ExitProcess("the control loop stopped");
  }

 private:
  std::unique_ptr<platform::ListeningBackend> CreateAddressBackend(
      const Configuration& configuration) {
    if (!configuration.has_public_interface) {
      return std::make_unique<platform::ListeningBackend>(record_.events, connection_registry_);
    }
    return std::make_unique<platform::InterfaceBackend>(record_.events, connection_registry_,
                                                        address_workers_, log_.GetLogger(),
                                                        configuration.interface_addresses);
  }

  // Listens at `port` of the node's fixed address and of its public addresses.
  void StartServer(auto& server, std::uint16_t port) {
    ExitOnError(server.Listen(*platform::Endpoint::Parse(client_endpoint_.GetAddress(), port)));
    address_backend_->AddPort(port, [&server](platform::UniqueDescriptor socket) {
      server.AcceptConnection(std::move(socket));
    });
  }

  // Without the peer's heartbeats, membership treats the stall as a partition: it evicts one of the
  // two nodes, and does not readmit it until the link recovers.
  void HandleLinkStall(NodeId peer, bool is_stalled) {
    control_.events.Post([=, this] { datagram_transport_.SetPeerIgnored(peer, is_stalled); });
  }

  void HandleRecovery() {
    monitoring_.GetHooks().HandleRecovery();
    ScheduleMemoryRelease(kMemoryReleaseDelay);
  }

  void ScheduleMemoryRelease(Duration delay) {
    memory_release_timer_.Start(delay, [this] {
      platform::ReleaseFreeMemory();
      ScheduleMemoryRelease(kMemoryReleaseInterval);
    });
  }

  void ExitOnError(const Result<void, std::string>& result) {
    if (!result) host_.ExitProcess(result.error());
  }

  void StopRecordLoop() {
    node_.GetSessionManager().StoreCachingEnds([this] {
      // After a rollback of the storage, only replicas have the latest commits.
      node_.FlushReplica(
          [this] { node_.GetAuditLog().EndSegment([this] { record_.events.Stop(); }); });
    });
  }

  void HandleSignals() {
    int signal_number = 0;
    do {
      signal_number = platform::WaitForSignal({SIGHUP, SIGINT, SIGTERM, kRestartSignal});
      if (signal_number == SIGHUP) record_.events.Post([this] { reconfigurator_.StartReload(); });
    } while (signal_number == SIGHUP || (signal_number == kRestartSignal && !should_restart_));
    if (signal_number != kRestartSignal) should_restart_ = false;
    log_.GetLogger().info("stopping: signal=SIG{}", sigabbrev_np(signal_number));
    if (signal_number != SIGINT) {
      record_.events.Post([this, signal_number] {
        node_.SetRestart(signal_number == kRestartSignal);
        node_.PrepareToStop([this] { StopRecordLoop(); });
      });
      if (signal_number == SIGTERM || platform::WaitForSignal({SIGINT, SIGTERM}) == SIGTERM) {
        // A restart can wait without a limit, so it becomes a stop.
        should_restart_ = false;
        record_.events.Post([this] { node_.SetRestart(false); });
        // It stays pending, so that it also stops the successor if this node is evicted meanwhile.
        kill(getpid(), SIGTERM);
        platform::WaitForSignal({SIGINT});
      }
      should_restart_ = false;
      log_.GetLogger().warn("SIGINT ends the handover, so the remaining sessions are lost");
    }
    // LeaveCluster exits first, unless the storage or the record loop blocks it.
    record_.events.Post([this] { StopRecordLoop(); });
    std::this_thread::sleep_for(kCleanExitTimeout);
    ExitNormally();
  }

  Reconfigurator::Handlers CreateReconfigurationHandlers() {
    return {.apply = std::bind_front(&Daemon::ApplyConfiguration, this),
            .handle_certificate_load = [this] { monitoring_.HandleCertificateChange(); },
            .add_node = std::bind_front(&Daemon::AddNode, this),
            .revoke_nodes =
                [this](const std::set<NodeId>& ids) {
                  reliable_transport_.SetRevokedPeers(ids);
                  control_.events.Post([this, ids] { datagram_transport_.SetRevokedPeers(ids); });
                },
            .restart =
                [this] {
                  should_restart_ = true;
                  kill(getpid(), kRestartSignal);
                }};
  }

  void ApplyConfiguration(const Configuration& effective) {
    log_.GetLogger().set_level(effective.log_level);
    log_.GetControlLogger().set_level(effective.log_level);
    smb_server_.SetSecurityPolicy(effective.smb);
    monitoring_.ApplyConfiguration(effective);
    control_.events.Post([this, options = effective.host] { host_.SetFenceAgent(options); });
  }

  // The node can join once the control loop answers it, so that loop is last.
  void AddNode(NodeId id, const Configuration& reloaded) {
    reliable_transport_.AddPeer(id, reloaded.peer_endpoints.at(id));
    address_backend_->AddAddresses(reloaded.interface_addresses);
    node_.AddNode(id, reloaded.node);
    monitoring_.AddNode(id, reloaded);
    control_.events.Post([this, id, endpoint = reloaded.control_endpoints.at(id)] {
      datagram_transport_.AddPeer(id, endpoint);
    });
  }

  Task<proto::NodeDiagnosis> DiagnoseHost() {
    proto::NodeDiagnosis diagnosis = co_await monitoring_.DiagnoseHost();
    co_await reconfigurator_.DiagnoseFile(diagnosis);
    co_return diagnosis;
  }

  // Proves this incarnation's death in advance, so that peers on other hosts neither wait for its
  // lease nor fence its host. Requires: the record loop has stopped.
  void LeaveCluster() {
    // The proof releases the clients' locks, on which they rely until their connections end.
    platform::ShutDownSockets([this](const platform::Endpoint& local) {
      return (local.GetPort() == client_endpoint_.GetPort() ||
              smb_ports_.contains(local.GetPort())) &&
             !connection_registry_.GetUsage(local.GetAddress()).connections.empty();
    });
    address_backend_->RemoveAllAddresses();
    const auto close_and_exit = [this] {
      platform::CloseOpenFiles(kCloseTimeout);
      ExitNormally();
    };
    if (!host_.CompleteWrites([this, close_and_exit] { node_.PublishOwnDeath(close_and_exit); })) {
      host_.ExitProcess("exiting without proof of death");
    }
  }

  [[noreturn]] void ExitNormally() {
    if (should_restart_) host_.RestartProcess();
    log_.DrainQueue();
    _exit(EXIT_SUCCESS);
  }

  const Member self_;
  platform::AsyncLog log_;
  platform::LeaseGuard lease_guard_;
  const std::unique_ptr<platform::CallLimiter> call_limiter_;  // Can be null.
  platform::DescriptorKeyFile descriptor_key_;
  Loop<platform::ThreadPoolStorage> control_;
  Loop<platform::InlineStorage> record_;
  platform::IoThreadPool io_threads_;
  platform::LinuxHost host_;
  domain::ActiveDirectory active_directory_;
  platform::TcpDatagramTransport datagram_transport_;
  platform::SplitTransport reliable_transport_;
  platform::ConnectionRegistry connection_registry_;
  // Separate, so that an address does not expire while its renewal queues behind file I/O.
  platform::ThreadPoolStorage address_workers_{record_.events, nullptr};
  std::unique_ptr<platform::ListeningBackend> address_backend_;
  platform::SqliteReplica replica_;
  platform::OpenSslCryptography cryptography_;
  node::Node node_;
  Monitoring monitoring_;
  frontend::native::Server native_server_;
  frontend::smb::Server smb_server_;
  frontend::witness::Server witness_server_;
  const std::optional<std::uint16_t> witness_port_;
  const std::set<std::uint16_t> smb_ports_;
  const platform::Endpoint client_endpoint_;
  Reconfigurator reconfigurator_;
  std::atomic<bool> should_restart_ = false;
  Timer memory_release_timer_{record_.events};
};

}  // namespace

void RunDaemon(const Configuration& configuration, const NodeCredentials& credentials,
               DescriptorBudget budget) {
  ConfigureProcess();
  Daemon(configuration, credentials, budget).Run();
}

}  // namespace godwit::daemon
