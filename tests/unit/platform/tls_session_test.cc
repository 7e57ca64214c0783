// The peer in these tests is OpenSSL with its own record layer.

#include "platform/tls/tls_session.h"

#include <gmock/gmock.h>

#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using SessionRole = TlsSession::Role;

class TlsSessionTest : public testing::TestWithParam<std::tuple<SessionRole, std::string>> {
 protected:
  void SetUp() override {
    SSL_CTX_set_keylog_callback(peer_context.GetNativeHandle().get(), nullptr);
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    ASSERT_EQ(SSL_set_ciphersuites(peer.get(), std::get<std::string>(GetParam()).c_str()), 1);
    (role == SessionRole::kClient ? SSL_set_accept_state : SSL_set_connect_state)(peer.get());
    for (int flight_index = 0; flight_index < 3; ++flight_index) {
      SSL_do_handshake(peer.get());
      ASSERT_EQ(ReceiveInSession(), "");
      DeliverToPeer();
    }
    ASSERT_TRUE(session.IsEstablished() && SSL_is_init_finished(peer.get()));
  }

  void SendFromPeer(std::string_view message) {
    std::size_t size = 0;
    ASSERT_EQ(SSL_write_ex(peer.get(), message.data(), message.size(), &size), 1);
  }

  // Delivers the peer's output in fragments of `fragment_size`, and returns its plaintext.
  std::string ReceiveInSession(int fragment_size = 1 << 20) {
    std::vector<char> fragment(fragment_size);
    ByteQueue plaintext;
    int size = 0;
    do {
      size = std::max(BIO_read(SSL_get_wbio(peer.get()), fragment.data(), fragment_size), 0);
      EXPECT_TRUE(session.DecryptInput(std::string_view(fragment.data(), size), plaintext));
    } while (size > 0);
    return std::string(plaintext.GetBytes());
  }

  void DeliverToPeer() {
    const ByteQueue output = std::exchange(wire_output, {});
    BIO_write(SSL_get_rbio(peer.get()), output.GetBytes().data(),
              static_cast<int>(output.GetSize()));
  }

  std::string ReceiveInPeer() {
    DeliverToPeer();
    std::string plaintext;
    std::array<char, 4096> buffer{};
    for (std::size_t size = 0; SSL_read_ex(peer.get(), buffer.data(), buffer.size(), &size) == 1;) {
      plaintext.append(buffer.data(), size);
    }
    return plaintext;
  }

  const SessionRole role = std::get<SessionRole>(GetParam());
  TestAuthority authority;
  TlsContext peer_context = TlsContext::CreateForPeer(authority.GetNodeFiles(NodeId{1})).value();
  OpenSslPointer<SSL, SSL_free> peer{SSL_new(peer_context.GetNativeHandle().get())};
  ByteQueue wire_output;
  TlsSession session{TlsContext::CreateForPeer(authority.GetNodeFiles(NodeId{2})).value(), role,
                     wire_output};
};

INSTANTIATE_TEST_SUITE_P(
    , TlsSessionTest,
    testing::Combine(testing::Values(SessionRole::kClient, SessionRole::kServer),
                     testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                     "TLS_CHACHA20_POLY1305_SHA256")));

TEST_P(TlsSessionTest, ExchangesMessagesInAnyFragmentation) {
  for (const int fragment_size : {1, 7, 20'000, 1 << 20}) {
    for (const std::size_t size : {1, 15, 16, 16'383, 16'384, 16'385, 70'000}) {
      SCOPED_TRACE(fmt::format("fragment_size={} size={}", fragment_size, size));
      std::string message(size, '\0');
      for (std::size_t index = 0; index < size; ++index) {
        message[index] = static_cast<char>(index % 251);
      }
      SendFromPeer(message);
      EXPECT_EQ(ReceiveInSession(fragment_size), message);
      session.EncryptOutput(message);
      EXPECT_EQ(ReceiveInPeer(), message);
    }
  }
}

TEST_P(TlsSessionTest, RemovesPaddingButNotTrailingZeros) {
  SSL_set_block_padding(peer.get(), 512);
  const std::string message("data\0\0", 6);
  SendFromPeer(message);
  EXPECT_EQ(ReceiveInSession(), message);
}

TEST_P(TlsSessionTest, FollowsKeyUpdatesAndAnswersRequestedOnes) {
  std::vector<std::size_t> response_sizes;
  for (const int type :
       {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer.get(), type), 1);
    SendFromPeer("request");
    EXPECT_EQ(ReceiveInSession(), "request");
    session.EncryptOutput("response");
    response_sizes.push_back(wire_output.GetSize());
    EXPECT_EQ(ReceiveInPeer(), "response");
  }
  // The record of a key update has 27 bytes.
  EXPECT_THAT(response_sizes, testing::ElementsAre(27 + 30, 30, 27 + 30));
}

TEST_P(TlsSessionTest, DiscardsSessionTickets) {
  if (role == SessionRole::kServer) return;
  SSL_set_session_id_context(peer.get(), ToUnsigned(std::string_view("test")), 4);
  SSL_set_max_send_fragment(peer.get(), 512);
  ASSERT_EQ(SSL_new_session_ticket(peer.get()), 1);
  SendFromPeer("data");
  EXPECT_GT(BIO_pending(SSL_get_wbio(peer.get())), 200);
  EXPECT_EQ(ReceiveInSession(), "data");
}

TEST_P(TlsSessionTest, ExchangesCloseNotify) {
  SendFromPeer("last");
  SSL_shutdown(peer.get());
  EXPECT_EQ(ReceiveInSession(), "last");
  EXPECT_TRUE(session.HasReceivedCloseNotify());
  session.SendCloseNotify();
  DeliverToPeer();
  EXPECT_EQ(SSL_shutdown(peer.get()), 1);
}

class TlsFragmentLengthTest : public TlsSessionTest {
 protected:
  TlsFragmentLengthTest() {
    SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_1024);
  }
};

INSTANTIATE_TEST_SUITE_P(, TlsFragmentLengthTest,
                         testing::Values(std::tuple(SessionRole::kServer,
                                                    "TLS_AES_128_GCM_SHA256")));

TEST_P(TlsFragmentLengthTest, SendsRecordsOfTheNegotiatedLength) {
  const std::string message(4096, 'x');
  session.EncryptOutput(message);
  EXPECT_EQ(wire_output.GetSize(), 4 * (1024 + 22));
  EXPECT_EQ(ReceiveInPeer().size(), message.size());
}

}  // namespace
}  // namespace godwit::platform
