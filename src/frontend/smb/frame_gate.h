#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "effects/wait_queue.h"
#include "frontend/smb/wire/frame_codec.h"

namespace godwit::proto::smb {
class Connection;
class Frame_Progress;  // NOLINT(readability-identifier-naming): protoc names it.
}  // namespace godwit::proto::smb

namespace godwit::frontend::smb {

// See sessions::MovableConnections.
enum class MovePhase : std::uint8_t { kNone, kQuiescing, kFrozen };

using FrameProgress = proto::smb::Frame_Progress;

// Starts the frames of one connection in order, and holds them back while that moves.
class FrameGate {
 public:
  // A frame from its start to its last response.
  class StartedFrame : public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~StartedFrame() = default;

    // Returns true if its current request can start again on another node. Otherwise it asks that
    // request to give up a wait.
    virtual bool Suspend() = 0;
    virtual const RequestFrame& GetFrame() const = 0;
    // Returns true if at most its queued lock request has had an effect. Requires: Suspend has
    // returned true.
    virtual bool CanBeDropped() const = 0;
    // First sends the finished responses. Requires: Suspend has returned true.
    virtual void ExportProgress(FrameProgress& progress) = 0;
  };

  // Its second argument is null unless another node has started the frame.
  using Starter = Function<void(std::unique_ptr<RequestFrame>, std::unique_ptr<FrameProgress>)>;

  // `on_change` runs when HasHeldFrames may have changed.
  FrameGate(Scheduler& scheduler, Starter start_frame, Callback on_change);
  ~FrameGate();

  // `start_frame` may destroy this object.
  void AddFrame(std::unique_ptr<RequestFrame> frame);
  void AddStartedFrame(StartedFrame& frame) { started_frames_.push_back(frame); }
  bool HasStartedFrames() const { return !started_frames_.empty(); }
  // Returns true unless a move may have copied a handle that only its frame can report.
  bool CanDropFrames() const {
    return phase_ != MovePhase::kFrozen ||
           std::ranges::all_of(started_frames_, &StartedFrame::CanBeDropped);
  }
  bool HasHeldFrames() const { return !held_frames_.empty(); }

  MovePhase GetPhase() const { return phase_; }
  // Requires: `phase` is not kNone.
  void SetPhase(MovePhase phase) { phase_ = phase; }
  // Continues the suspended frames, and then starts the held ones. The caller keeps this object
  // alive.
  Task<> Resume();
  // Returns true once every started frame is suspended.
  bool Quiesce();
  // For a suspended frame. Also returns after Close.
  Task<> WaitUntilResumed();
  // Drops the held frames.
  void Close();

  // These require the phase kFrozen.
  void ExportStartedFrames(proto::smb::Connection& state);
  void ExportHeldFrames(proto::smb::Connection& state) const;
  void ImportFrames(const proto::smb::Connection& state);
  // Returns the MessageIds of the imported requests that another node has started.
  std::vector<std::uint64_t> ListContinuedRequests() const;

 private:
  struct HeldFrame;

  Scheduler& scheduler_;
  Starter start_frame_;
  Callback on_change_;
  MovePhase phase_ = MovePhase::kNone;
  std::list<HeldFrame> held_frames_;
  boost::intrusive::list<StartedFrame, boost::intrusive::constant_time_size<false>> started_frames_;
  WaitQueue resumption_;
};

}  // namespace godwit::frontend::smb
