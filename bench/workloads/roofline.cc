// Uses epoll and OpenSSL directly: a bound must not include the cost of a networking library.
// Sockets are blocking, and a worker's descriptors stay open until it exits.

#include "bench/workloads/roofline.h"

#include <array>
#include <deque>
#include <memory>
#include <random>
#include <thread>
#include <vector>

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>

#include "bench/driver/workers.h"
#include "platform/network/socket.h"
#include "platform/runtime/clock.h"
#include "platform/tls/openssl.h"

namespace godwit::bench {
namespace {

using platform::OpenSslPointer;
using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

int RequireSuccess(int result, std::string_view call) {
  if (result < 0) ExitWithError(fmt::format("{} failed: {}", call, std::strerror(errno)));
  return result;
}

// Serves both ends. The certificate is not verified, since the handshake is not measured.
TlsContext MakeTlsContext() {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  const OpenSslPointer<X509, X509_free> certificate(X509_new());
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);

  TlsContext context(SSL_CTX_new(TLS_method()));
  SSL_CTX_use_certificate(context.get(), certificate.get());
  SSL_CTX_use_PrivateKey(context.get(), key.get());
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

class Connection {
 public:
  // `tls_context` is null for plain TCP.
  Connection(int descriptor, SSL_CTX* tls_context, int (*run_handshake)(SSL*))
      : descriptor_(descriptor), tls_(tls_context ? SSL_new(tls_context) : nullptr) {
    platform::SetSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
    if (tls_ && (SSL_set_fd(tls_.get(), descriptor) != 1 || run_handshake(tls_.get()) != 1)) {
      ExitWithError("the TLS handshake between two workers failed");
    }
  }

  int GetDescriptor() const { return descriptor_; }

  void Send(std::span<const char> message) {
    const auto size = static_cast<int>(message.size());
    const auto count = tls_ ? SSL_write(tls_.get(), message.data(), size)
                            : send(descriptor_, message.data(), size, 0);
    RequireSuccess(count == size ? 0 : -1, "send");
  }

  // Returns false at the end of the stream.
  bool Receive(std::span<char> message) {
    while (!message.empty()) {
      const auto size = static_cast<int>(message.size());
      const auto count = tls_ ? SSL_read(tls_.get(), message.data(), size)
                              : recv(descriptor_, message.data(), size, 0);
      if (count <= 0) return false;
      message = message.subspan(count);
    }
    return true;
  }

  Timestamp scheduled_time;
  Timestamp send_time;

 private:
  int descriptor_;
  OpenSslPointer<SSL, SSL_free> tls_;
};

class Poller {
 public:
  Poller(std::deque<Connection>& connections, std::uint32_t event_mask)
      : connection_count_(connections.size()) {
    for (Connection& connection : connections) {
      epoll_event event{event_mask, {&connection}};
      epoll_ctl(epoll_, EPOLL_CTL_ADD, connection.GetDescriptor(), &event);
    }
  }

  // Calls `handle_event` for each connection that is ready, after waiting for at most `timeout`.
  void PollOnce(const timespec* timeout, auto handle_event) {
    std::array<epoll_event, 256> events;
    const int event_count = epoll_pwait2(epoll_, events.data(), events.size(), timeout, nullptr);
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      handle_event(*static_cast<Connection*>(event.data.ptr));
    }
  }

  // Repeats PollOnce until `handle_event` has returned false for all connections.
  void PollUntilFinished(auto handle_event) {
    while (connection_count_ > 0) {
      PollOnce(nullptr, [&](Connection& connection) {
        if (handle_event(connection)) return;
        epoll_ctl(epoll_, EPOLL_CTL_DEL, connection.GetDescriptor(), nullptr);
        --connection_count_;
      });
    }
  }

 private:
  int epoll_ = RequireSuccess(epoll_create1(0), "epoll_create1");
  std::size_t connection_count_;
};

struct Listener {
  Listener() {
    socklen_t size = sizeof address;
    RequireSuccess(bind(descriptor, GetAddress(), size), "bind");
    RequireSuccess(listen(descriptor, SOMAXCONN), "listen");
    getsockname(descriptor, GetAddress(), &size);
  }

  sockaddr* GetAddress() { return reinterpret_cast<sockaddr*>(&address); }

  int descriptor = RequireSuccess(socket(AF_INET, SOCK_STREAM, 0), "socket");
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

class Roofline {
 public:
  Roofline(RooflineProtocol protocol, const WorkloadOptions& options, std::size_t worker_count)
      : protocol_(protocol),
        options_(options),
        worker_count_(worker_count),
        tls_context_(protocol.has_tls ? MakeTlsContext() : nullptr),
        listeners_(std::min(options.server_count, options.client_count)),
        message_(options.request_size, 'x'),
        start_barrier_(worker_count + listeners_.size()) {}

  Interval Run(History& history) {
    RunWorkers(worker_count_ + listeners_.size(), [&](std::size_t index) {
      index < worker_count_ ? RunClients(index, history) : RunServer(index - worker_count_);
    });
    return GetInterval();
  }

 private:
  Interval GetInterval() const {
    const Timestamp start = *start_barrier_.GetReleaseTime() + options_.warmup_duration;
    return {start, start + options_.duration};
  }

  void RunServer(std::size_t index) {
    std::deque<Connection> connections;
    for (std::size_t client = index; client < options_.client_count; client += listeners_.size()) {
      const int descriptor = accept(listeners_[index].descriptor, nullptr, nullptr);
      connections.emplace_back(RequireSuccess(descriptor, "accept"), tls_context_.get(),
                               SSL_accept);
    }
    // A message that arrived during a handshake would be read ahead, and epoll would not report it.
    start_barrier_.Arrive();
    Poller(connections, EPOLLIN).PollUntilFinished([&](Connection& connection) {
      if (!connection.Receive(message_)) return false;
      if (protocol_.has_replies) connection.Send(message_);
      return true;
    });
  }

  void RunClients(std::size_t index, History& history) {
    std::deque<Connection> connections;
    for (std::size_t client = index * options_.client_count / worker_count_;
         client < (index + 1) * options_.client_count / worker_count_; ++client) {
      Listener& listener = listeners_[client % listeners_.size()];
      const int descriptor = RequireSuccess(socket(AF_INET, SOCK_STREAM, 0), "socket");
      RequireSuccess(connect(descriptor, listener.GetAddress(), sizeof(sockaddr_in)), "connect");
      connections.emplace_back(descriptor, tls_context_.get(), SSL_connect);
    }
    start_barrier_.Arrive();
    while (!start_barrier_.GetReleaseTime()) std::this_thread::sleep_for(Barrier::kPollInterval);
    std::this_thread::sleep_until(*start_barrier_.GetReleaseTime());
    if (options_.requests_per_second == 0) return RunClosedLoop(connections, history);
    RunOpenLoop(connections, std::mt19937(options_.seed + index), history);
  }

  void RunClosedLoop(std::deque<Connection>& connections, History& history) {
    const auto send_message = [&](Connection& connection, Timestamp now) {
      connection.scheduled_time = connection.send_time = now;
      connection.Send(message_);
    };
    for (Connection& connection : connections) send_message(connection, Clock::now());
    const Timestamp end_time = GetInterval().end;
    Poller poller(connections, protocol_.has_replies ? EPOLLIN : EPOLLOUT);
    poller.PollUntilFinished([&](Connection& connection) {
      const Timestamp now = FinishMessage(connection, history);
      if (now < end_time) send_message(connection, now);
      return now < end_time;
    });
  }

  // Sends on a Poisson schedule, each time on a random idle connection.
  void RunOpenLoop(std::deque<Connection>& connections, std::mt19937 random, History& history) {
    Poller poller(connections, EPOLLIN);
    std::vector<Connection*> idle_connections;
    idle_connections.reserve(connections.size());
    for (Connection& connection : connections) idle_connections.push_back(&connection);
    std::exponential_distribution<> gap_seconds(options_.requests_per_second /
                                                static_cast<double>(worker_count_));
    const Timestamp end_time = GetInterval().end;
    Timestamp scheduled_time = Clock::now();
    const auto can_send = [&] { return scheduled_time < end_time && !idle_connections.empty(); };
    while (can_send() || idle_connections.size() < connections.size()) {
      const timespec timeout =
          platform::ToTimespec(std::max<Duration>(scheduled_time - Clock::now(), 0s));
      poller.PollOnce(can_send() ? &timeout : nullptr, [&](Connection& connection) {
        FinishMessage(connection, history);
        idle_connections.push_back(&connection);
      });
      for (const Timestamp now = Clock::now(); can_send() && scheduled_time <= now;) {
        Connection& connection = *std::exchange(
            idle_connections[random() % idle_connections.size()], idle_connections.back());
        idle_connections.pop_back();
        connection.scheduled_time = scheduled_time;
        connection.send_time = Clock::now();
        connection.Send(message_);
        scheduled_time += std::chrono::round<Duration>(gap_seconds(random) * 1s);
      }
    }
  }

  // Receives the reply, if there is one, and returns the time.
  Timestamp FinishMessage(Connection& connection, History& history) {
    const bool is_echo = protocol_.has_replies;
    if (is_echo && !connection.Receive(reply_)) ExitWithError("an echo connection was closed");
    const Timestamp now = Clock::now();
    history.Append({.scheduled_time = connection.scheduled_time,
                    .send_time = connection.send_time,
                    .answer_time = now,
                    .end_time = now,
                    .byte_count = options_.request_size,
                    .kind = is_echo ? OperationKind::kEcho : OperationKind::kWrite,
                    .has_wrong_content = is_echo && reply_ != message_});
    return now;
  }

  RooflineProtocol protocol_;
  WorkloadOptions options_;
  std::size_t worker_count_;
  TlsContext tls_context_;
  std::vector<Listener> listeners_;
  std::vector<char> message_;
  std::vector<char> reply_ = std::vector<char>(message_.size());
  Barrier start_barrier_;
};

}  // namespace

Interval RunRoofline(RooflineProtocol protocol, const WorkloadOptions& options,
                     std::size_t worker_count, History& history) {
  return Roofline(protocol, options, worker_count).Run(history);
}

}  // namespace godwit::bench
