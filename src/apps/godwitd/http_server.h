#pragma once

#include <atomic>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/function.h"
#include "base/status.h"
#include "platform/network/endpoint.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::daemon {

struct HttpResponse {
  int status_code = 200;
  std::string text;
};

// Answers GET and HEAD requests with plain text, on its own threads and with a bounded number of
// descriptors.
class HttpServer {
 public:
  using Handler = Function<HttpResponse(std::string_view path)>;  // Must be thread-safe.

  explicit HttpServer(Handler handler) : handler_(std::move(handler)) {}
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  Result<void, std::string> Listen(const platform::Endpoint& endpoint);

 private:
  void ServeConnections();

  Handler handler_;
  platform::UniqueDescriptor listener_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace godwit::daemon
