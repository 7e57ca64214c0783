#include "frontend/smb/wire/transport.h"

#include <utility>

namespace godwit::frontend::smb {
namespace {

// Runs on the I/O loop. Only the returned callback uses `handler`.
Callback DecodeFrame(FrameCodec& codec, std::string_view payload, Transport::Handler& handler) {
  auto frame = std::make_unique_for_overwrite<RequestFrame>();
  if (payload.starts_with("\xFFSMB")) {
    frame->bytes.append(payload);
  } else if (const auto decoded = codec.DecodeRequests(payload, *frame); !decoded) {
    return [&handler, cause = decoded.error()] { handler.HandleClosed(cause); };
  }
  return
      [&handler, frame = std::move(frame)]() mutable { handler.HandleRequests(std::move(frame)); };
}

}  // namespace

Transport::Transport(SocketFactory create_socket, std::unique_ptr<FrameCodec> codec,
                     Handler& handler)
    : handler_(handler), codec_(codec.get()) {
  socket_ =
      create_socket([codec = std::move(codec), &handler](
                        std::string_view payload) { return DecodeFrame(*codec, payload, handler); },
                    *this);
}

void Transport::AddKeys(std::uint64_t session_id, SessionKeys keys) {
  socket_->PostWriter(0, [codec = codec_, session_id, keys = std::move(keys)](auto&) mutable {
    codec->AddKeys(session_id, std::move(keys));
  });
}

void Transport::RemoveKeys(std::uint64_t session_id) {
  socket_->PostWriter(0, [codec = codec_, session_id](auto&) { codec->RemoveKeys(session_id); });
}

void Transport::SendResponses(Buffer messages, std::uint64_t encrypting_session_id) {
  const std::size_t byte_count = messages.size();
  socket_->PostWriter(byte_count, [codec = codec_, encrypting_session_id,
                                   messages = std::move(messages)](auto& connection) mutable {
    codec->SendResponses(messages, encrypting_session_id, connection);
  });
}

void Transport::HandleClosed(const platform::CloseReason& reason) {
  const bool is_violation = reason.kind == platform::CloseReason::Kind::kProtocolError;
  handler_.HandleClosed(is_violation ? reason.message : "");
}

}  // namespace godwit::frontend::smb
