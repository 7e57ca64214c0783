#include "frontend/smb/frame_gate.h"

#include "base/check.h"
#include "godwit/proto/smb_connection.pb.h"

namespace godwit::frontend::smb {
namespace {

// Another request in progress can be waiting for the break that this frame ends.
bool MayEndBreak(const RequestFrame& frame) {
  if (frame.requests.size() != 1) return false;
  const Command command = frame.requests.front().header.GetCommand();
  return command == Command::kOplockBreak || command == Command::kClose;
}

void EncodeFrame(const RequestFrame& frame, proto::smb::Frame& message) {
  message.set_plaintext(std::string(GetBytes(frame.bytes)));
  message.set_encrypting_session_id(frame.encrypting_session_id);
  for (const RequestFrame::Request& request : frame.requests)
    message.add_signing_session_ids(request.signing_session_id);
}

std::unique_ptr<RequestFrame> DecodeFrame(const proto::smb::Frame& message) {
  auto frame = std::make_unique<RequestFrame>();
  frame->bytes.append(message.plaintext());
  frame->encrypting_session_id = message.encrypting_session_id();
  if (message.signing_session_ids().empty()) return frame;
  GODWIT_CHECK(frame->SplitRequests().has_value(), "a peer has sent an invalid frame");
  for (int index = 0; index < message.signing_session_ids_size(); ++index)
    frame->requests.at(index).signing_session_id = message.signing_session_ids(index);
  return frame;
}

}  // namespace

struct FrameGate::HeldFrame {
  std::unique_ptr<RequestFrame> frame;
  std::unique_ptr<FrameProgress> progress;
};

FrameGate::FrameGate(Scheduler& scheduler, Starter start_frame, Callback on_change)
    : scheduler_(scheduler),
      start_frame_(std::move(start_frame)),
      on_change_(std::move(on_change)),
      resumption_(scheduler) {}

FrameGate::~FrameGate() = default;

void FrameGate::AddFrame(std::unique_ptr<RequestFrame> frame) {
  if (held_frames_.empty() &&
      (phase_ == MovePhase::kNone || (phase_ == MovePhase::kQuiescing && MayEndBreak(*frame)))) {
    return start_frame_(std::move(frame), nullptr);
  }
  held_frames_.push_back({std::move(frame)});
  on_change_();
}

Task<> FrameGate::Resume() {
  phase_ = MovePhase::kNone;
  if (!resumption_.IsEmpty()) {
    resumption_.NotifyAll();
    co_await SleepFor(scheduler_, {});
  }
  while (phase_ == MovePhase::kNone && !held_frames_.empty()) {
    HeldFrame held = std::move(held_frames_.front());
    held_frames_.pop_front();
    start_frame_(std::move(held.frame), std::move(held.progress));
  }
  on_change_();
}

bool FrameGate::Quiesce() {
  phase_ = MovePhase::kQuiescing;
  bool is_idle = true;
  for (StartedFrame& frame : started_frames_) is_idle &= frame.Suspend();
  return is_idle;
}

Task<> FrameGate::WaitUntilResumed() {
  while (phase_ != MovePhase::kNone) co_await resumption_.Wait();
}

void FrameGate::Close() {
  held_frames_.clear();
  phase_ = MovePhase::kNone;
  resumption_.NotifyAll();
}

void FrameGate::ExportStartedFrames(proto::smb::Connection& state) {
  for (StartedFrame& frame : started_frames_) {
    proto::smb::Frame& message = *state.add_frames();
    EncodeFrame(frame.GetFrame(), message);
    frame.ExportProgress(*message.mutable_progress());
  }
}

void FrameGate::ExportHeldFrames(proto::smb::Connection& state) const {
  for (const HeldFrame& held : held_frames_) EncodeFrame(*held.frame, *state.add_frames());
}

void FrameGate::ImportFrames(const proto::smb::Connection& state) {
  for (const proto::smb::Frame& message : state.frames()) {
    held_frames_.push_back(
        {DecodeFrame(message),
         message.has_progress() ? std::make_unique<FrameProgress>(message.progress()) : nullptr});
  }
  on_change_();
}

std::vector<std::uint64_t> FrameGate::ListContinuedRequests() const {
  std::vector<std::uint64_t> ids;
  for (const auto& [frame, progress] : held_frames_) {
    if (progress) ids.push_back(frame->requests.at(progress->request_index()).header.message_id);
  }
  return ids;
}

}  // namespace godwit::frontend::smb
