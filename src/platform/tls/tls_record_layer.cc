#include "platform/tls/tls_record_layer.h"

#include <boost/endian/conversion.hpp>
#include <fmt/format.h>
#include <openssl/ssl.h>

namespace godwit::platform {
namespace {

constexpr std::size_t kHeaderSize = TlsCipher::kHeaderSize;
// A header is this prefix (application data, TLS 1.2), then the size of the rest in two bytes.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
// The extra byte is the encrypted content type.
constexpr std::size_t kMinRecordSize = kHeaderSize + 1 + TlsCipher::kTagSize;
constexpr std::size_t kMaxRecordSize = kMinRecordSize + SSL3_RT_MAX_PLAIN_LENGTH;
// OpenSSL's limit for a session ticket.
constexpr std::size_t kMaxHandshakeBodySize = 131'338;

// Returns the size of the record that starts at `bytes`, or that of its header if it is incomplete.
std::size_t GetRequiredSize(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return kHeaderSize;
  return kHeaderSize + boost::endian::load_big_u16(ToUnsigned(bytes) + kHeaderPrefix.size());
}

}  // namespace

TlsRecordLayer::TlsRecordLayer(Role role, const SSL_CIPHER& suite, const Secrets& secrets,
                               ByteQueue& wire_output, TlsSendLimits send_limits)
    : wire_output_(wire_output),
      role_(role),
      send_limits_(send_limits),
      receive_cipher_(suite, role == Role::kClient ? secrets.server : secrets.client),
      send_cipher_(suite, role == Role::kClient ? secrets.client : secrets.server) {}

Result<void, std::string> TlsRecordLayer::DecryptInput(std::string_view ciphertext,
                                                       ByteQueue& plaintext) {
  input_key_update_count_ = 0;
  // Only a record that spans two calls is copied.
  while (!partial_record_.IsEmpty() && !ciphertext.empty()) {
    const std::string_view continuation = ciphertext.substr(
        0, GetRequiredSize(partial_record_.GetBytes()) - partial_record_.GetSize());
    partial_record_.AppendBytes(continuation);
    ciphertext.remove_prefix(continuation.size());
    const auto size = ReceiveRecords(partial_record_.GetBytes(), plaintext);
    if (!size) return Fail(size.error());
    partial_record_.ConsumeBytes(*size);
  }
  const auto size = ReceiveRecords(ciphertext, plaintext);
  if (!size) return Fail(size.error());
  if (!has_received_close_notify_) partial_record_.AppendBytes(ciphertext.substr(*size));
  return {};
}

void TlsRecordLayer::EncryptOutput(std::string_view plaintext) {
  const auto [max_content_size, max_record_count_per_key] = send_limits_;
  wire_output_.ReserveBytes(plaintext.size() +
                            (plaintext.size() / max_content_size + 1) * kMinRecordSize);
  for (std::size_t offset = 0; offset < plaintext.size(); offset += max_content_size) {
    if (is_key_update_requested_ || send_cipher_.GetRecordCount() >= max_record_count_per_key) {
      SendKeyUpdate();
    }
    SendRecord(SSL3_RT_APPLICATION_DATA, plaintext.substr(offset, max_content_size));
  }
}

void TlsRecordLayer::SendCloseNotify() {
  SendRecord(SSL3_RT_ALERT, std::string{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY});
}

Result<std::size_t, std::string> TlsRecordLayer::ReceiveRecords(std::string_view ciphertext,
                                                                ByteQueue& plaintext) {
  std::string_view rest = ciphertext;
  while (rest.size() >= kHeaderSize && !has_received_close_notify_) {
    if (!rest.starts_with(kHeaderPrefix)) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
    const std::size_t size = GetRequiredSize(rest);
    if (size < kMinRecordSize) return FailWithAlert(SSL_AD_BAD_RECORD_MAC);
    if (size > kMaxRecordSize) return FailWithAlert(SSL_AD_RECORD_OVERFLOW);
    if (rest.size() < size) break;
    plaintext.ReserveBytes(rest.size());  // One allocation for all records.
    if (auto received = ReceiveRecord(rest.substr(0, size), plaintext); !received) {
      return Fail(std::move(received.error()));
    }
    rest.remove_prefix(size);
  }
  return ciphertext.size() - rest.size();
}

Result<void, std::string> TlsRecordLayer::ReceiveRecord(std::string_view record,
                                                        ByteQueue& plaintext) {
  const std::size_t padded_size = record.size() - kHeaderSize - TlsCipher::kTagSize;
  char* const buffer = plaintext.ReserveBytes(padded_size).data();
  if (!receive_cipher_.DecryptRecord(record, buffer)) return FailWithAlert(SSL_AD_BAD_RECORD_MAC);
  // The content is followed by its type and by any number of zeros (section 5.4).
  const std::size_t size = std::string_view(buffer, padded_size).find_last_not_of('\0');
  if (size == std::string_view::npos) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
  const char content_type = buffer[size];
  if (content_type == SSL3_RT_HANDSHAKE) return ReceiveHandshakeFragment({buffer, size});
  if (!partial_handshake_message_.IsEmpty()) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
  if (content_type == SSL3_RT_ALERT) return ReceiveAlert({buffer, size});
  if (content_type != SSL3_RT_APPLICATION_DATA) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
  plaintext.CommitBytes(size);
  return {};
}

// The description alone determines whether an alert is fatal (section 6).
Result<void, std::string> TlsRecordLayer::ReceiveAlert(std::string_view alert) {
  if (alert.size() != 2) return FailWithAlert(SSL_AD_DECODE_ERROR);
  const int description = ToUnsigned(alert)[1];
  has_received_close_notify_ = description == SSL_AD_CLOSE_NOTIFY;
  if (has_received_close_notify_ || description == SSL_AD_USER_CANCELLED) return {};
  return Fail(fmt::format("TLS: received alert {}: {}", description,
                          SSL_alert_desc_string_long(description)));
}

Result<void, std::string> TlsRecordLayer::ReceiveHandshakeFragment(std::string_view fragment) {
  if (fragment.empty()) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
  partial_handshake_message_.AppendBytes(fragment);
  while (partial_handshake_message_.GetSize() >= SSL3_HM_HEADER_LENGTH) {
    const std::string_view bytes = partial_handshake_message_.GetBytes();
    const std::size_t body_size = boost::endian::load_big_u24(ToUnsigned(bytes) + 1);
    const std::string_view rest = bytes.substr(SSL3_HM_HEADER_LENGTH);
    // A key update ends its record (section 5.1).
    const bool is_key_update = bytes[0] == SSL3_MT_KEY_UPDATE && rest.size() <= body_size;
    const bool is_ticket = bytes[0] == SSL3_MT_NEWSESSION_TICKET && role_ == Role::kClient;
    if (!is_key_update && !is_ticket) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
    if (is_key_update ? body_size != 1 : body_size > kMaxHandshakeBodySize) {
      return FailWithAlert(SSL_AD_DECODE_ERROR);
    }
    if (rest.size() < body_size) break;
    if (is_key_update) {
      if (auto received = ReceiveKeyUpdate(rest); !received) return received;
    }
    partial_handshake_message_.ConsumeBytes(SSL3_HM_HEADER_LENGTH + body_size);
  }
  return {};
}

// The response waits for the next application data, so requests cannot fill the output queue.
Result<void, std::string> TlsRecordLayer::ReceiveKeyUpdate(std::string_view body) {
  if (body[0] != SSL_KEY_UPDATE_NOT_REQUESTED && body[0] != SSL_KEY_UPDATE_REQUESTED) {
    return FailWithAlert(SSL_AD_ILLEGAL_PARAMETER);
  }
  if (++input_key_update_count_ > kMaxKeyUpdateCountPerInput) {
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE);
  }
  is_key_update_requested_ |= body[0] == SSL_KEY_UPDATE_REQUESTED;
  receive_cipher_.UpdateKey();
  return {};
}

void TlsRecordLayer::SendRecord(std::uint8_t content_type, std::string_view content) {
  const std::size_t size = kMinRecordSize + content.size();
  char* const record = wire_output_.AllocateBytes(size);
  boost::endian::store_big_u16(ToUnsigned(std::ranges::copy(kHeaderPrefix, record).out),
                               static_cast<std::uint16_t>(size - kHeaderSize));
  send_cipher_.EncryptRecord(content, content_type, {record, size});
}

void TlsRecordLayer::SendKeyUpdate() {
  SendRecord(SSL3_RT_HANDSHAKE,
             std::string{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED});
  send_cipher_.UpdateKey();
  is_key_update_requested_ = false;
}

tl::unexpected<std::string> TlsRecordLayer::FailWithAlert(char description) {
  SendRecord(SSL3_RT_ALERT, std::string{SSL3_AL_FATAL, description});
  return Fail(fmt::format("TLS: {}", SSL_alert_desc_string_long(description)));
}

}  // namespace godwit::platform
