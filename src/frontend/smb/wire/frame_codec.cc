#include "frontend/smb/wire/frame_codec.h"

#include <utility>

namespace godwit::frontend::smb {

Result<void, std::string_view> RequestFrame::SplitRequests() {
  std::size_t credit_charge = 0;
  for (std::size_t offset = 0;;) {
    const std::string_view remainder = GetBytes(bytes).substr(offset);
    const auto header = ReadStructure<Header>(remainder);
    if (!header || header->protocol_id != Header::kProtocolId ||
        header->structure_size != sizeof(Header) || header->HasFlag(Header::kResponse)) {
      return Fail("expected an SMB2 request header");
    }
    const bool is_last = header->next_command == 0;
    const std::size_t size = is_last ? remainder.size() : header->next_command.value();
    if (!is_last && (size < sizeof(Header) || size > remainder.size() || size % 8 != 0)) {
      return Fail("NextCommand is unaligned or out of range");
    }
    requests.push_back({*header, offset, size});
    credit_charge += header->GetCreditCharge();
    if (header->GetCommand() == Command::kCancel) {
      if (size != bytes.size()) return Fail("CANCEL is part of a compound");
    } else if (credit_charge > kMaxCompoundCharge) {
      return Fail("the frame's CreditCharge exceeds 128");
    }
    if (is_last) return {};
    offset += size;
  }
}

void FrameCodec::AddKeys(std::uint64_t session_id, SessionKeys keys) {
  keys_.emplace(session_id, std::move(keys));
}

void FrameCodec::SendResponses(std::span<char> messages, std::uint64_t encrypting_session_id,
                               platform::Connection& connection) {
  const std::string_view bytes(messages.data(), messages.size());
  if (encrypting_session_id != 0) {
    return keys_.at(encrypting_session_id)
        .cipher->EncryptFrame(bytes,
                              connection.AllocateFrame(sizeof(TransformHeader) + bytes.size()));
  }
  for (std::size_t offset = 0; offset < bytes.size();) {
    const Header header = ReadStructure<Header>(bytes, offset).value();
    const std::size_t size =
        header.next_command == 0 ? bytes.size() - offset : header.next_command.value();
    SessionKeys* const keys =
        header.HasFlag(Header::kSigned) ? FindKeys(header.session_id) : nullptr;
    if (keys != nullptr) keys->signer.SignMessage(messages.subspan(offset, size));
    offset += size;
  }
  connection.SendFrame(bytes);
}

Result<void, std::string_view> FrameCodec::DecodeRequests(std::string_view payload,
                                                          RequestFrame& frame) {
  if (ReadStructure<Le32>(payload) != TransformHeader::kProtocolId) {
    frame.bytes.append(payload);
  } else if (!DecryptFrame(payload, frame)) {
    return Fail("an encrypted frame is not authentic");
  }
  if (const auto split = frame.SplitRequests(); !split) return split;
  if (frame.encrypting_session_id == 0) VerifySignatures(frame);
  return {};
}

SessionKeys* FrameCodec::FindKeys(std::uint64_t session_id) {
  const auto entry = keys_.find(session_id);
  return entry == keys_.end() ? nullptr : &entry->second;
}

bool FrameCodec::DecryptFrame(std::string_view payload, RequestFrame& frame) {
  const auto header = ReadStructure<TransformHeader>(payload);
  SessionKeys* const keys = header ? FindKeys(header->session_id) : nullptr;
  if (keys == nullptr || !keys->cipher) return false;
  frame.encrypting_session_id = header->session_id;
  return keys->cipher->DecryptFrame(payload, frame.bytes);
}

void FrameCodec::VerifySignatures(RequestFrame& frame) {
  std::uint64_t session_id = 0;  // A related request has that of its predecessor.
  for (RequestFrame::Request& request : frame.requests) {
    if (!request.header.HasFlag(Header::kRelated)) session_id = request.header.session_id;
    SessionKeys* const keys =
        request.header.HasFlag(Header::kSigned) ? FindKeys(session_id) : nullptr;
    if (keys != nullptr && keys->signer.VerifyMessage(frame.GetMessage(request))) {
      request.signing_session_id = session_id;
    }
  }
}

}  // namespace godwit::frontend::smb
