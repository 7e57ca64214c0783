#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/function.h"
#include "base/status.h"
#include "platform/network/endpoint.h"

struct mg_context;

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

  Result<void, std::string> Listen(const platform::Endpoint& endpoint);

 private:
  Handler handler_;
  std::shared_ptr<mg_context> context_;
};

}  // namespace godwit::daemon
