#include "apps/godwitd/http_server.h"

#include <civetweb.h>
#include <fmt/format.h>

namespace godwit::daemon {
namespace {

int ServeRequest(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const std::string_view method = request.request_method;
  HttpResponse response{405, "expected GET or HEAD\n"};
  if (method == "GET" || method == "HEAD") {
    // The target "*" has no path.
    const char* const path = request.local_uri == nullptr ? "" : request.local_uri;
    response = (*static_cast<HttpServer::Handler*>(request.user_data))(path);
  }
  mg_response_header_start(connection, response.status_code);
  mg_response_header_add(connection, "Content-Type", "text/plain; version=0.0.4", -1);
  mg_response_header_add(connection, "Content-Length", fmt::to_string(response.text.size()).c_str(),
                         -1);
  mg_response_header_add(connection, "Connection", "close", -1);
  mg_response_header_send(connection);
  if (method != "HEAD") mg_write(connection, response.text.data(), response.text.size());
  return response.status_code;
}

}  // namespace

Result<void, std::string> HttpServer::Listen(const platform::Endpoint& endpoint) {
  const std::string address = endpoint.ToString();
  const char* options[] = {"listening_ports",    address.c_str(), "num_threads", "4",
                           "request_timeout_ms", "2000",          nullptr};
  const mg_callbacks callbacks{.begin_request = ServeRequest};
  mg_context* const context = mg_start(&callbacks, &handler_, options);
  if (context == nullptr) {
    return Fail(fmt::format("cannot listen on {}; expected a free port and an address of this host",
                            address));
  }
  context_.reset(context, mg_stop);
  return {};
}

}  // namespace godwit::daemon
