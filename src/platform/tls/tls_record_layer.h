#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "platform/runtime/byte_queue.h"
#include "platform/tls/tls_cipher.h"

namespace godwit::platform {

struct TlsSendLimits {
  std::size_t max_content_size = SSL3_RT_MAX_PLAIN_LENGTH;  // Of one record.
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
  std::uint64_t max_record_count_per_key = std::uint64_t{1} << 24;
};

// TLS 1.3 after the handshake (RFC 8446): application data, alerts and key updates. It discards
// session tickets. It replaces OpenSSL's record layer for speed and memory; see
// journal/tls-records.md. After an error, only the destructor may be called.
class TlsRecordLayer {
 public:
  // A key update has 27 bytes and takes microseconds, so thousands would stall the event loop.
  static constexpr int kMaxKeyUpdateCountPerInput = 32;

  enum class Role : std::uint8_t { kClient, kServer };

  struct Secrets {
    TrafficSecret client;
    TrafficSecret server;
  };

  // Every method appends the records that it produces to `wire_output`. Requires: no record has
  // been protected with `secrets`.
  TlsRecordLayer(Role role, const SSL_CIPHER& suite, const Secrets& secrets, ByteQueue& wire_output,
                 TlsSendLimits send_limits = {});

  // Consumes all of `ciphertext`, and appends its authenticated application data to `plaintext`.
  // An invalid record produces a fatal alert. Input after a close_notify is ignored.
  Result<void, std::string> DecryptInput(std::string_view ciphertext, ByteQueue& plaintext);
  void EncryptOutput(std::string_view plaintext);
  void SendCloseNotify();

  bool HasReceivedCloseNotify() const { return has_received_close_notify_; }

 private:
  // Processes the complete records at the start of `ciphertext`, and returns their total size.
  Result<std::size_t, std::string> ReceiveRecords(std::string_view ciphertext,
                                                  ByteQueue& plaintext);
  Result<void, std::string> ReceiveRecord(std::string_view record, ByteQueue& plaintext);
  Result<void, std::string> ReceiveAlert(std::string_view alert);
  Result<void, std::string> ReceiveHandshakeFragment(std::string_view fragment);
  Result<void, std::string> ReceiveKeyUpdate(std::string_view body);
  void SendRecord(std::uint8_t content_type, std::string_view content);
  void SendKeyUpdate();
  tl::unexpected<std::string> FailWithAlert(char description);

  ByteQueue& wire_output_;
  const Role role_;
  bool has_received_close_notify_ = false;
  bool is_key_update_requested_ = false;
  int input_key_update_count_ = 0;  // In the current call of DecryptInput.
  const TlsSendLimits send_limits_;
  ByteQueue partial_record_;
  ByteQueue partial_handshake_message_;
  TlsCipher receive_cipher_;
  TlsCipher send_cipher_;
};

}  // namespace godwit::platform
