#include "platform/tls/tls_record_layer.h"

#include <gmock/gmock.h>

#include "unit/platform/tls_record_fixture.h"

namespace godwit::platform {
namespace {

using Role = TlsRecordLayer::Role;
using testing::HasSubstr;

constexpr std::uint8_t kAlert = SSL3_RT_ALERT;
constexpr std::uint8_t kData = SSL3_RT_APPLICATION_DATA;
constexpr std::uint8_t kHandshake = SSL3_RT_HANDSHAKE;
constexpr char kKeyUpdate = SSL3_MT_KEY_UPDATE;
constexpr char kTicket = SSL3_MT_NEWSESSION_TICKET;

// Returns the error message, or "" for valid input.
std::string ReceiveInput(TlsRecordFixture& fixture, std::string_view input) {
  const auto result = fixture.layer.DecryptInput(input, fixture.plaintext);
  return result ? "" : result.error();
}

TEST(TlsRecordLayerTest, RejectsEveryModifiedBit) {
  for (std::size_t bit_index = 0; bit_index < 8 * std::size_t{26}; ++bit_index) {
    SCOPED_TRACE(bit_index);
    TlsRecordFixture server(Role::kServer);
    std::string input = server.MakeRecord(kData, "data");
    ToUnsigned(input.data())[bit_index / 8] ^= 1 << bit_index % 8;
    input.resize(1 << 16);  // Completes a record whose size was increased.
    EXPECT_NE(ReceiveInput(server, input), "");
    EXPECT_EQ(server.plaintext.GetBytes(), "");
  }
}

TEST(TlsRecordLayerTest, RejectsARepeatedRecord) {
  TlsRecordFixture server(Role::kServer);
  const std::string record = server.MakeRecord(kData, "data");
  EXPECT_EQ(ReceiveInput(server, record + record), "TLS: bad record mac");
  EXPECT_EQ(server.plaintext.GetBytes(), "data");
}

TEST(TlsRecordLayerTest, RejectsItsOwnRecord) {
  TlsRecordFixture server(Role::kServer);
  server.layer.EncryptOutput("data");
  EXPECT_EQ(ReceiveInput(server, std::string(server.wire_output.GetBytes())),
            "TLS: bad record mac");
}

TEST(TlsRecordLayerTest, RejectsAnUnencryptedCloseNotify) {
  TlsRecordFixture server(Role::kServer);
  EXPECT_EQ(ReceiveInput(server, std::string{kAlert, 3, 3, 0, 2, 1, 0}), "TLS: unexpected_message");
  EXPECT_FALSE(server.layer.HasReceivedCloseNotify());
}

TEST(TlsRecordLayerTest, AnswersInvalidContentWithAnAlert) {
  struct TestCase {
    const char* name;
    std::vector<std::pair<std::uint8_t, std::string>> records;
    const char* expected_alert;
  };
  const TestCase test_cases[] = {
      {"oversized", {{kData, std::string(16'385, 'x')}}, "record overflow"},
      {"only padding", {{0, {0, 0}}}, "unexpected_message"},
      {"change_cipher_spec", {{SSL3_RT_CHANGE_CIPHER_SPEC, {1}}}, "unexpected_message"},
      {"short alert", {{kAlert, {1}}}, "decode error"},
      {"empty handshake fragment", {{kHandshake, ""}}, "unexpected_message"},
      {"second hello", {{kHandshake, {SSL3_MT_CLIENT_HELLO, 0, 0, 0}}}, "unexpected_message"},
      {"ticket from a client", {{kHandshake, {kTicket, 0, 0, 0}}}, "unexpected_message"},
      {"long key update", {{kHandshake, {kKeyUpdate, 0, 0, 2, 0, 0}}}, "decode error"},
      {"unknown key update", {{kHandshake, {kKeyUpdate, 0, 0, 1, 2}}}, "illegal parameter"},
      {"byte after a key update",
       {{kHandshake, {kKeyUpdate, 0, 0, 1, 0, 0}}},
       "unexpected_message"},
      {"interleaved data", {{kHandshake, {kKeyUpdate}}, {kData, "data"}}, "unexpected_message"},
  };
  for (const auto& [name, records, expected_alert] : test_cases) {
    SCOPED_TRACE(name);
    TlsRecordFixture server(Role::kServer);
    std::string input;
    for (const auto& [type, content] : records) input += server.MakeRecord(type, content);
    EXPECT_THAT(ReceiveInput(server, input), HasSubstr(expected_alert));
    EXPECT_EQ(server.plaintext.GetBytes(), "");
    TlsRecordFixture client(Role::kClient);
    EXPECT_THAT(ReceiveInput(client, server.wire_output.GetBytes()),
                testing::AllOf(HasSubstr("received alert"), HasSubstr(expected_alert)));
  }
}

TEST(TlsRecordLayerTest, LimitsTheSizeOfATicket) {
  TlsRecordFixture client(Role::kClient);
  EXPECT_EQ(ReceiveInput(client, client.MakeRecord(kHandshake, std::string{kTicket, 3, 0, 0})),
            "TLS: decode error");
}

TEST(TlsRecordLayerTest, AcceptsAFragmentedKeyUpdateAndEmptyData) {
  TlsRecordFixture server(Role::kServer);
  std::string input = server.MakeRecord(kData, "");
  for (const char byte : std::string{kKeyUpdate, 0, 0, 1, 0}) {
    input += server.MakeRecord(kHandshake, {&byte, 1});
  }
  server.peer_cipher.UpdateKey();
  EXPECT_EQ(ReceiveInput(server, input + server.MakeRecord(kData, "data")), "");
  EXPECT_EQ(server.plaintext.GetBytes(), "data");
}

TEST(TlsRecordLayerTest, LimitsTheKeyUpdatesOfOneCall) {
  TlsRecordFixture server(Role::kServer);
  const auto receive_key_updates = [&](int count) {
    std::string input;
    for (int index = 0; index < count; ++index) {
      input += server.MakeRecord(kHandshake, std::string{kKeyUpdate, 0, 0, 1, 0});
      server.peer_cipher.UpdateKey();
    }
    return ReceiveInput(server, input);
  };
  EXPECT_EQ(receive_key_updates(32), "");
  EXPECT_EQ(receive_key_updates(32), "");
  EXPECT_THAT(receive_key_updates(33), HasSubstr("unexpected"));
}

TEST(TlsRecordLayerTest, IgnoresInputAfterCloseNotify) {
  TlsRecordFixture server(Role::kServer);
  const std::string close_notify = server.MakeRecord(kAlert, std::string{1, 0});
  EXPECT_EQ(ReceiveInput(server, close_notify + server.MakeRecord(kData, "data")), "");
  EXPECT_TRUE(server.layer.HasReceivedCloseNotify());
  EXPECT_EQ(server.plaintext.GetBytes(), "");
}

TEST(TlsRecordLayerTest, UpdatesItsKeyAtTheUsageLimit) {
  ByteQueue wire_output;
  TlsRecordLayer client(Role::kClient, TlsRecordFixture::GetSuite(),
                        TlsRecordFixture::MakeSecrets(), wire_output,
                        {.max_record_count_per_key = 2});
  TlsRecordFixture server(Role::kServer);
  std::string expected;
  for (int index = 0; index < 5; ++index) {
    if (index == 2 || index == 4) {
      expected += server.MakeRecord(kHandshake, std::string{kKeyUpdate, 0, 0, 1, 0});
      server.peer_cipher.UpdateKey();
    }
    expected += server.MakeRecord(kData, "x");
    client.EncryptOutput("x");
  }
  EXPECT_EQ(wire_output.GetBytes(), expected);
  EXPECT_EQ(ReceiveInput(server, expected), "");
  EXPECT_EQ(server.plaintext.GetBytes(), "xxxxx");
}

}  // namespace
}  // namespace godwit::platform
