#include "apps/godwitd/http_server.h"

#include <optional>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <fmt/format.h>
#include <poll.h>

#include "platform/network/socket.h"

namespace godwit::daemon {
namespace {

namespace http = boost::beast::http;
using HttpClock = std::chrono::steady_clock;
using HttpRequest = http::request<http::empty_body>;

constexpr int kHttpThreadCount = 4;
constexpr std::chrono::seconds kTransferTimeout{2};  // For a request, and for its response.
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

bool WaitForSocket(int socket, std::int16_t event, HttpClock::time_point deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - HttpClock::now());
  pollfd entry{.fd = socket, .events = event};
  return timeout.count() > 0 && poll(&entry, 1, static_cast<int>(timeout.count())) > 0;
}

// Returns nullopt if the header is malformed, larger than 8 KiB, or late.
std::optional<HttpRequest> ReceiveRequest(int socket) {
  const auto deadline = HttpClock::now() + kTransferTimeout;
  http::request_parser<http::empty_body> parser;
  std::string input;
  while (WaitForSocket(socket, POLLIN, deadline)) {
    char buffer[4096];
    const ssize_t size = recv(socket, buffer, sizeof(buffer), 0);
    if (size <= 0) break;
    // A shell script's lines can end without a carriage return, which the parser requires.
    for (const char character : std::string_view(buffer, size)) {
      if (character == '\n') input += '\r';
      if (character != '\r') input += character;
    }
    boost::beast::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if (!error) return parser.release();
    if (error != http::error::need_more) break;
  }
  return std::nullopt;
}

void SendResponse(int socket, const HttpResponse& response, bool has_body) {
  const std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      response.status_code,
      std::string_view(http::obsolete_reason(http::int_to_status(response.status_code))),
      response.text.size(), has_body ? std::string_view(response.text) : "");
  const auto deadline = HttpClock::now() + kTransferTimeout;
  for (std::string_view rest = text; !rest.empty() && WaitForSocket(socket, POLLOUT, deadline);) {
    const ssize_t size = send(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (size < 0) return;
    rest.remove_prefix(size);
  }
}

void ServeConnection(int socket, HttpServer::Handler& handler) {
  const std::optional<HttpRequest> request = ReceiveRequest(socket);
  if (!request || !request->target().starts_with('/')) return;
  std::string_view target = request->target();
  while (target.starts_with("//")) target.remove_prefix(1);  // A base URL can end with a slash.
  const bool is_head = request->method() == http::verb::head;
  SendResponse(socket,
               is_head || request->method() == http::verb::get
                   ? handler(target.substr(0, target.find('?')))
                   : HttpResponse{405, "expected GET or HEAD\n"},
               /*has_body=*/!is_head);
}

}  // namespace

HttpServer::~HttpServer() {
  is_stopping_ = true;
  if (!threads_.empty()) shutdown(*listener_, SHUT_RDWR);  // Ends each thread's accept4.
}

Result<void, std::string> HttpServer::Listen(const platform::Endpoint& endpoint) {
  const int family = endpoint.GetSocketAddress()->sa_family;
  listener_ = platform::UniqueDescriptor(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  platform::SetSocketOption(*listener_, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(*listener_, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize()) != 0 ||
      listen(*listener_, SOMAXCONN) != 0) {
    return Fail(fmt::format("cannot listen on {}; expected a free port and an address of this host",
                            endpoint.ToString()));
  }
  while (threads_.size() < kHttpThreadCount) threads_.emplace_back([this] { ServeConnections(); });
  return {};
}

void HttpServer::ServeConnections() {
  while (!is_stopping_) {
    const platform::UniqueDescriptor connection(
        accept4(*listener_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (connection.IsOpen()) {
      ServeConnection(*connection, handler_);
    } else if (!is_stopping_) {
      std::this_thread::sleep_for(kAcceptRetryDelay);  // The process can lack a descriptor.
    }
  }
}

}  // namespace godwit::daemon
