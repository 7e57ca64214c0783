// Uses epoll and OpenSSL directly: a bound must not include the cost of a networking library.
// Sockets are blocking, and a worker's descriptors stay open until it exits.

#include "bench/workloads/roofline.h"

#include <array>
#include <deque>
#include <memory>
#include <thread>
#include <vector>

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>

#include "bench/driver/workers.h"

namespace godwit::bench {
namespace {

template <typename Object, auto Free>
using OpenSslPointer = std::unique_ptr<Object, std::integral_constant<decltype(Free), Free>>;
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
    const int enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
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

  Timestamp send_time;

 private:
  int descriptor_;
  OpenSslPointer<SSL, SSL_free> tls_;
};

// Calls `handle_event` for each connection that is ready, until it has returned false for all.
void PollConnections(std::deque<Connection>& connections, std::uint32_t event_mask,
                     auto handle_event) {
  const int epoll = RequireSuccess(epoll_create1(0), "epoll_create1");
  for (Connection& connection : connections) {
    epoll_event event{event_mask, {&connection}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, connection.GetDescriptor(), &event);
  }
  std::array<epoll_event, 256> events;
  for (std::size_t open_count = connections.size(); open_count > 0;) {
    const int event_count = epoll_wait(epoll, events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      auto& connection = *static_cast<Connection*>(event.data.ptr);
      if (handle_event(connection)) continue;
      epoll_ctl(epoll, EPOLL_CTL_DEL, connection.GetDescriptor(), nullptr);
      --open_count;
    }
  }
}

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
        start_barrier_(worker_count) {}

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
    PollConnections(connections, EPOLLIN, [&](Connection& connection) {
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

    for (Connection& connection : connections) {
      connection.send_time = Clock::now();
      connection.Send(message_);
    }
    const Timestamp end_time = GetInterval().end;
    std::vector<char> reply(message_.size());
    const bool is_echo = protocol_.has_replies;
    PollConnections(connections, is_echo ? EPOLLIN : EPOLLOUT, [&](Connection& connection) {
      if (is_echo && !connection.Receive(reply)) ExitWithError("an echo connection was closed");
      const Timestamp now = Clock::now();
      const Timestamp send_time = std::exchange(connection.send_time, now);
      history.Append({.scheduled_time = send_time,
                      .send_time = send_time,
                      .answer_time = now,
                      .end_time = now,
                      .byte_count = options_.request_size,
                      .kind = is_echo ? OperationKind::kEcho : OperationKind::kWrite,
                      .has_wrong_content = is_echo && reply != message_});
      if (now < end_time) connection.Send(message_);
      return now < end_time;
    });
  }

  RooflineProtocol protocol_;
  WorkloadOptions options_;
  std::size_t worker_count_;
  TlsContext tls_context_;
  std::vector<Listener> listeners_;
  std::vector<char> message_;
  Barrier start_barrier_;
};

}  // namespace

Interval RunRoofline(RooflineProtocol protocol, const WorkloadOptions& options,
                     std::size_t worker_count, History& history) {
  return Roofline(protocol, options, worker_count).Run(history);
}

}  // namespace godwit::bench
