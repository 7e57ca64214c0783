#include "platform/network/tcp_repair.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include "platform/network/socket.h"

namespace godwit::platform {
namespace {

class LoopbackConnectionTest : public testing::Test {
 protected:
  static constexpr int kOutputSize = 8 << 20;

  void SetUp() override {
    if (!CanRepairSockets()) GTEST_SKIP() << "TCP_REPAIR needs CAP_NET_ADMIN";
    const Endpoint any_port = Endpoint::Parse("127.0.0.1", 0).value();
    ASSERT_EQ(bind(*listener_, any_port.GetSocketAddress(), any_port.GetSocketAddressSize()), 0);
    ASSERT_EQ(listen(*listener_, 1), 0);
    const Endpoint endpoint = Endpoint::GetLocalEndpoint(*listener_);
    SetSocketOption(*client_, SOL_SOCKET, SO_RCVBUFFORCE, 2 * kOutputSize);
    SetSocketOption(*client_, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 20});
    SetSocketOption(*client_, IPPROTO_TCP, TCP_MAXSEG, 1400);
    ASSERT_EQ(connect(*client_, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize()), 0);
    server_ = UniqueDescriptor(accept(*listener_, nullptr, nullptr));
    // Otherwise the host would reset the exported connection.
    SetSegmentFilter(*listener_, SegmentFilter::kDropAll);
  }

  std::string ReceiveBytes(std::size_t size) const {
    std::string bytes(size, '\0');
    bytes.resize(std::max<ssize_t>(recv(*client_, bytes.data(), size, MSG_WAITALL), 0));
    return bytes;
  }

  UniqueDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  UniqueDescriptor client_{socket(AF_INET, SOCK_STREAM, 0)};
  UniqueDescriptor server_;
};

TEST_F(LoopbackConnectionTest, ImportRepeatsALostSegment) {
  SetSegmentFilter(*client_, SegmentFilter::kDropAll);
  ASSERT_EQ(send(*server_, "response", 8, 0), 8);
  const proto::TcpSocket state = ExportSocket({std::move(server_)}).value();
  ASSERT_EQ(state.unacknowledged_output(), "response");
  SetSegmentFilter(*client_, SegmentFilter::kNone);
  const DetachedSocket socket = ImportSocket(state).value();
  StartImportedSocket(socket);
  ASSERT_EQ(ReceiveBytes(8), "response");
  tcp_info info{};
  socklen_t size = sizeof(info);
  ASSERT_EQ(getsockopt(*socket.descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), 0);
  EXPECT_EQ(info.tcpi_total_retrans, 0);  // So it has awaited no retransmission timeout.
}

TEST_F(LoopbackConnectionTest, OutputWhoseAcknowledgementIsLostArrivesOnce) {
  SetSegmentFilter(*server_, SegmentFilter::kDropAll);
  ASSERT_EQ(send(*server_, "first", 5, 0), 5);
  ASSERT_EQ(ReceiveBytes(5), "first");
  const proto::TcpSocket state = ExportSocket({std::move(server_)}).value();
  const DetachedSocket socket = ImportSocket(state).value();
  StartImportedSocket(socket);
  ASSERT_EQ(send(*socket.descriptor, "second", 6, 0), 6);
  EXPECT_EQ(ReceiveBytes(6), "second");
}

TEST_F(LoopbackConnectionTest, ImportReplacesAClosedSocketWithItsEndpoints) {
  const proto::TcpSocket state = ExportSocket({std::move(server_)}).value();
  SetSegmentFilter(*client_, SegmentFilter::kDropAll);
  StartImportedSocket(ImportSocket(state).value());  // Its FIN gets no acknowledgement.
  const auto socket = ImportSocket(state);
  ASSERT_TRUE(socket) << socket.error();
  SetSegmentFilter(*client_, SegmentFilter::kNone);
  StartImportedSocket(*socket);
  ASSERT_EQ(send(*socket->descriptor, "response", 8, 0), 8);
  EXPECT_EQ(ReceiveBytes(8), "response");
}

// Its server has queued `output_`, and sends it at 10 MB/s.
class TcpRepairTest : public LoopbackConnectionTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    LoopbackConnectionTest::SetUp();
    if (IsSkipped()) return;
    SetSocketOption(*server_, SOL_SOCKET, SO_SNDBUFFORCE, 2 * kOutputSize);
    SetSocketOption(*server_, SOL_SOCKET, SO_MAX_PACING_RATE, 10'000'000);
    for (int index = 0; index < kOutputSize; ++index) output_ += static_cast<char>(index % 251);
    ASSERT_EQ(send(*server_, output_.data(), output_.size(), 0), kOutputSize);
  }

  std::string output_;
};

// The pacing timer expires during the export. The importer sends no unacknowledged byte before its
// retransmission timeout, which each further move restarts.
TEST_P(TcpRepairTest, OnlyTransmittedOutputIsExportedAsUnacknowledged) {
  std::string received = ReceiveBytes(GetParam());
  const proto::TcpSocket state = ExportSocket({std::move(server_)}).value();
  const std::size_t sent_size = output_.size() - state.unsent_output().size();
  if (sent_size > received.size()) received += ReceiveBytes(sent_size - received.size());
  ASSERT_EQ(received.size(), sent_size);
  EXPECT_TRUE(received + state.unsent_output() == output_);
}

// An expected failure; see docs/known-issues.md.
TEST_P(TcpRepairTest, ImportedSocketKeepsItsRoundTripEstimate) {
  ReceiveBytes(GetParam());
  SetSegmentFilter(*client_, SegmentFilter::kDropAll);
  const proto::TcpSocket state = ExportSocket({std::move(server_)}).value();
  const DetachedSocket socket = ImportSocket(state).value();
  StartImportedSocket(socket);
  tcp_info info{};
  socklen_t size = sizeof(info);
  ASSERT_EQ(getsockopt(*socket.descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(info.tcpi_rtt, 0), "tcpi_rtt");
}

INSTANTIATE_TEST_SUITE_P(ReceivedSizes, TcpRepairTest, testing::Values(100'000, 500'000));

}  // namespace
}  // namespace godwit::platform
