// Feeds a Connection a byte stream in segments of any size, and compares the frames that it
// delivers with those of the whole stream.

#include <vector>

#include <boost/endian/conversion.hpp>
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include "base/check.h"
#include "platform/network/connection.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kHeaderSize = 4;
constexpr std::size_t kMaxFrameSize = 1000;

struct Recorder final : Connection::Handler {
  void HandleFrame(std::string_view payload) override { frames.emplace_back(payload); }
  void HandleClosed(const CloseReason& /*reason*/) override { is_closed = true; }

  std::vector<std::string> frames;
  bool is_closed = false;
};

std::vector<std::string> SplitFrames(std::string_view stream) {
  std::vector<std::string> frames;
  while (stream.size() >= kHeaderSize) {
    const std::size_t size =
        boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(stream.data()));
    if (size > kMaxFrameSize || kHeaderSize + size > stream.size()) break;
    frames.emplace_back(stream.substr(kHeaderSize, size));
    stream.remove_prefix(kHeaderSize + size);
  }
  return frames;
}

void CheckStream(std::string_view stream, std::size_t segment_size) {
  int sockets[2];
  GODWIT_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets) == 0,
               "cannot create a socket pair");
  const UniqueDescriptor sender(sockets[0]);
  EventLoop loop;
  Recorder recorder;
  const auto connection = Connection::Accept(loop, UniqueDescriptor(sockets[1]),
                                             {.max_frame_size = kMaxFrameSize}, recorder);
  for (std::string_view unsent = stream; !recorder.is_closed;) {
    const std::string_view segment = unsent.substr(0, segment_size);
    unsent.remove_prefix(
        std::max<ssize_t>(send(*sender, segment.data(), segment.size(), MSG_NOSIGNAL), 0));
    if (unsent.empty()) shutdown(*sender, SHUT_WR);
    loop.Stop();
    loop.Run();
  }
  GODWIT_CHECK(recorder.frames == SplitFrames(stream), "the frames differ at segment_size={}",
               segment_size);
}

}  // namespace
}  // namespace godwit::platform

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const auto segment_size = input.ConsumeIntegralInRange<std::size_t>(1, 256);
  godwit::platform::CheckStream(input.ConsumeRemainingBytesAsString(), segment_size);
  return 0;
}
