#include "frontend/smb/response_writer.h"

#include "frontend/smb/wire/status_codes.h"

namespace godwit::frontend::smb {
namespace {

bool HasResponseBody(Status status) {
  return status == Status::kSuccess || status == kMoreProcessingRequired ||
         status == kBufferOverflow || status == kBufferTooSmall || status == kNotifyCleanup ||
         status == kNotifyEnumerateDirectory;
}

}  // namespace

Buffer& ResponseWriter::StartResponse() {
  output_.resize(finished_size_ + sizeof(Header));
  return output_;
}

std::span<char> ResponseWriter::FinishResponse(Header header, bool is_last) {
  // A failed server-side copy reports its progress or the limits.
  const bool keeps_body =
      header.GetCommand() == Command::kIoctl || HasResponseBody(Status{header.status.value()});
  if (!keeps_body || output_.size() == finished_size_ + sizeof(Header)) {
    AppendStructure(StartResponse(), ErrorResponse{});
  }
  if (is_compound_) PadTo8(output_);
  last_finished_offset_ = std::exchange(finished_size_, output_.size());
  header.next_command = ToLe32(is_last ? 0 : finished_size_ - last_finished_offset_);
  StoreStructure(output_, last_finished_offset_, header);
  return std::span(output_).subspan(last_finished_offset_);
}

void ResponseWriter::SendFinishedResponses() {
  if (sent_size_ == finished_size_ || !connection_.IsOpen()) return;
  StoreStructure(output_, last_finished_offset_ + offsetof(Header, next_command), Le32(0));
  const std::size_t offset = std::exchange(sent_size_, finished_size_);
  connection_.SendResponses({output_.data() + offset, finished_size_ - offset},
                            encrypting_session_id_);
}

void ResponseWriter::SendLastResponses() {
  if (sent_size_ > 0 || finished_size_ == 0 || !connection_.IsOpen())
    return SendFinishedResponses();
  sent_size_ = finished_size_;
  connection_.SendResponses(std::move(output_), encrypting_session_id_);
}

void ResponseWriter::SendInterimResponse(Header header) {
  Buffer response;
  AppendStructure(response, header);
  AppendStructure(response, ErrorResponse{});
  connection_.SendResponses(std::move(response), encrypting_session_id_);
}

}  // namespace godwit::frontend::smb
