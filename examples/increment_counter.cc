// Adds one to the decimal number in a file of the share `data`, and prints it. Any number of
// copies can run at once, through any nodes, without losing an update.

#include <charconv>

#include <fmt/format.h>

#include "client/run_task.h"
#include "client/share.h"

namespace client = godwit::client;
namespace proto = godwit::proto;
using godwit::Fail;
using godwit::Result;
using godwit::Task;

Task<Result<int, client::Error>> IncrementCounter(client::Share share, std::string path) {
  const auto file = co_await share.Open(
      path, {.access = proto::ACCESS_RIGHT_READ_DATA | proto::ACCESS_RIGHT_WRITE_DATA,
             .share_access = proto::SHARE_ACCESS_READ | proto::SHARE_ACCESS_WRITE,
             .disposition = proto::OpenRequest::OPEN_IF});
  if (!file) co_return Fail(file.error());
  const auto grant = co_await file->Lock({.length = 16, .timeout = client::kWaitForever});
  if (!grant) co_return Fail(grant.error());

  const auto text = co_await file->Read(0, 16);
  if (!text) co_return Fail(text.error());
  int counter = 0;
  std::from_chars(text->data(), text->data() + text->size(), counter);

  auto result = co_await file->Write(0, std::to_string(++counter));
  if (result) result = co_await file->Close();  // Saves the data and releases the lock.
  co_return result.map([&] { return counter; });
}

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "Usage: increment-counter CLIENT_TOML PATH\n");
    return 2;
  }
  const auto configuration = client::ReadConfiguration(argv[1]);
  if (!configuration) {
    fmt::print(stderr, "{}\n", configuration.error());
    return 2;
  }
  godwit::platform::EventLoop loop;
  client::Session session(loop, *configuration);
  const auto counter = client::RunTask(loop, IncrementCounter({session, "data"}, argv[2]));
  if (!counter) {
    fmt::print(stderr, "{} {}\n", GetStatusName(counter.error().status), counter.error().message);
    return 1;
  }
  fmt::print("{}\n", *counter);
}
