#include "platform/network/client_socket.h"

#include <algorithm>
#include <list>
#include <utility>

#include "platform/network/connection_registry.h"

namespace godwit::platform {
namespace {

// Read-ahead is counted in credits. A frame takes its size, or else this minimum.
constexpr std::size_t kCreditCount = ClientSocket::kMaxReadAheadSize;
constexpr std::size_t kMinFrameCreditCount = kCreditCount / ClientSocket::kMaxReadAheadFrameCount;
constexpr std::size_t kCacheLineSize = 64;

// The two loops share no mutable member: each has its own half, and they exchange callbacks. Those
// refer to the object by a plain pointer. It is deleted by a callback that CloseAndDelete sends to
// the I/O loop and back, which is the last one in both queues.
class SplitSocket final : public ClientSocket {
 public:
  SplitSocket(IoLoop& loop, DetachedSocket socket, const ConnectionOptions& options,
              ConnectionRegistry& registry, Decoder decoder, Handler& handler)
      : loop_(loop),
        handler_(&handler),
        local_endpoint_(Endpoint::GetLocalEndpoint(*socket.descriptor)),
        remote_endpoint_(Endpoint::GetRemoteEndpoint(*socket.descriptor)),
        usage_(registry.GetUsage(local_endpoint_.GetAddress())),
        io_(*this, std::move(decoder)) {
    usage_.connections.insert(this);
    loop_.AddSocket();
    loop_.Post([this, socket = std::move(socket), options]() mutable {
      io_.Accept(std::move(socket), options);
    });
  }

  void PostWriter(std::size_t byte_count, Writer writer) override {
    unsent_byte_count_ += byte_count;
    loop_.Post([this, byte_count, writer = std::move(writer)]() mutable {
      io_.RunWriter(byte_count, writer);
    });
  }

  std::size_t GetUnsentByteCount() const override {
    return unsent_byte_count_ < kMinCountedOutputSize ? 0 : unsent_byte_count_;
  }
  std::size_t GetBufferedByteCount() const override {
    return partial_frame_capacity_ + queued_byte_count_ + GetUnsentByteCount();
  }

  void PauseReading() override { is_paused_ = true; }

  void ResumeReading() override {
    if (!std::exchange(is_paused_, false)) return;
    if (queue_.empty()) return ReturnCredits();
    if (std::exchange(is_delivery_scheduled_, true)) return;
    loop_.GetOwnerLoop().Post([this] { DeliverQueuedEvents(); });
  }

  void SetMaxFrameSize(std::size_t max_frame_size) override {
    loop_.Post([this, max_frame_size] { io_.SetMaxFrameSize(max_frame_size); });
  }

  void Abort() override {
    DetachHandler();
    loop_.Post([this] { io_.Abort(); });
  }

  const Endpoint& GetLocalEndpoint() const override { return local_endpoint_; }
  const Endpoint& GetRemoteEndpoint() const override { return remote_endpoint_; }

  void Detach(Function<void(DetachedSocket)> completion) override {
    loop_.Post([this, completion = std::move(completion)]() mutable {
      loop_.PostToOwner(
          [this, socket = io_.Detach(), completion = std::move(completion)]() mutable {
            while (!queue_.empty()) DeliverQueuedEvent();
            if (DetachHandler() != nullptr) completion(std::move(socket));
          });
    });
  }

 private:
  // A frame, or a close that follows the frames.
  struct Event {
    Callback deliver;
    std::size_t byte_count = 0;
    std::size_t credit_count = 0;
  };

  // Belongs to the I/O loop.
  class alignas(kCacheLineSize) IoHalf final : private Connection::Handler {
   public:
    IoHalf(SplitSocket& owner, Decoder decoder)
        : owner_(owner), loop_(owner.loop_), decoder_(std::move(decoder)) {}

    void Accept(DetachedSocket socket, const ConnectionOptions& options) {
      connection_ = Connection::Accept(loop_.GetEventLoop(), std::move(socket), options, *this);
      SetMaxFrameSize(options.max_frame_size);
    }

    void RunWriter(std::size_t byte_count, Writer& writer) {
      unreported_byte_count_ += byte_count;
      writer(*connection_);
    }

    void SetMaxFrameSize(std::size_t max_frame_size) {
      connection_->SetMaxFrameSize(max_frame_size);
      is_in_lockstep_ = max_frame_size <= kMaxLockstepFrameSize;
    }

    void AddCredits(std::size_t credit_count) {
      used_credit_count_ -= credit_count;
      if (used_credit_count_ < kCreditCount) connection_->ResumeReading();
    }

    void AdmitFrame() {
      admission_ = Admission::kGranted;
      connection_->ResumeReading();
    }

    void Abort() { connection_->Abort(); }
    DetachedSocket Detach() { return connection_->Detach(); }

    void Close() {
      connection_ = nullptr;
      decoder_ = nullptr;
    }

   private:
    enum class Admission : std::uint8_t { kNone, kRequested, kGranted };

    void HandleFrame(std::string_view payload) override {
      admission_ = Admission::kNone;
      const std::size_t credit_count =
          is_in_lockstep_ ? kCreditCount : std::max(payload.size(), kMinFrameCreditCount);
      used_credit_count_ += credit_count;
      if (used_credit_count_ >= kCreditCount) connection_->PauseReading();
      reported_capacity_ = 0;
      PostEvent({decoder_(payload), payload.size(), credit_count});
    }

    void HandleInputGrowth(std::size_t frame_size) override {
      if (admission_ == Admission::kGranted) return;
      const std::size_t capacity =
          connection_->GetBufferedByteCount() - connection_->GetUnsentByteCount();
      if (frame_size > kMaxLockstepFrameSize) {
        connection_->PauseReading();
        if (std::exchange(admission_, Admission::kRequested) == Admission::kRequested) return;
        return loop_.PostToOwner([&owner = owner_, capacity, frame_size] {
          owner.HandleLargeFrame(capacity, frame_size);
        });
      }
      if (std::exchange(reported_capacity_, capacity) == capacity) return;
      loop_.PostToOwner([&owner = owner_, capacity] { owner.HandleInputGrowth(capacity); });
    }

    void HandleDrained() override {
      if (unreported_byte_count_ < kMinCountedOutputSize) return;
      loop_.PostToOwner([&owner = owner_, byte_count = std::exchange(unreported_byte_count_, 0)] {
        owner.HandleDrained(byte_count);
      });
    }

    void HandleClosed(const CloseReason& reason) override {
      Callback report_close = [&owner = owner_, reason] { owner.HandleClosed(reason); };
      const bool follows_frames = reason.kind == CloseReason::Kind::kOrderly ||
                                  reason.kind == CloseReason::Kind::kProtocolError;
      if (follows_frames) return PostEvent({std::move(report_close)});
      loop_.PostToOwner(std::move(report_close));
    }

    void PostEvent(Event event) {
      loop_.PostToOwner([&owner = owner_, event = std::move(event)]() mutable {
        owner.HandleEvent(std::move(event));
      });
    }

    SplitSocket& owner_;
    IoLoop& loop_;
    Decoder decoder_;
    std::unique_ptr<Connection> connection_;
    std::size_t used_credit_count_ = 0;
    std::size_t unreported_byte_count_ = 0;
    std::size_t reported_capacity_ = 0;
    Admission admission_ = Admission::kNone;  // Of the incomplete frame.
    bool is_in_lockstep_ = false;
  };

  void CloseAndDelete() override {
    DetachHandler();
    loop_.Post([self = std::unique_ptr<SplitSocket>(this)]() mutable {
      self->io_.Close();
      IoLoop& loop = self->loop_;
      loop.PostToOwner([self = std::move(self)] {});
    });
  }

  // Returns null if it was detached before.
  Handler* DetachHandler() {
    if (handler_ == nullptr) return nullptr;
    usage_.connections.erase(this);
    loop_.RemoveSocket();
    queue_.clear();
    frame_reservation_ = nullptr;
    return std::exchange(handler_, nullptr);
  }

  void HandleEvent(Event event) {
    if (handler_ == nullptr) return;
    partial_frame_capacity_ = 0;
    frame_reservation_ = nullptr;
    if (!is_paused_ && queue_.empty()) return DeliverEvent(std::move(event));
    queued_byte_count_ += event.byte_count;
    queue_.push_back(std::move(event));
    handler_->HandleBufferChange();
  }

  void DeliverQueuedEvents() {
    is_delivery_scheduled_ = false;
    while (!is_paused_ && !queue_.empty()) DeliverQueuedEvent();
  }

  void DeliverQueuedEvent() {
    Event event = std::move(queue_.front());
    queue_.pop_front();
    queued_byte_count_ -= event.byte_count;
    DeliverEvent(std::move(event));
  }

  void DeliverEvent(Event event) {
    event.deliver();
    loop_.GetOwnerLoop().CountStep();
    free_credit_count_ += event.credit_count;
    if (!is_paused_) ReturnCredits();
  }

  // The I/O half pauses only when all credits are used, so half of them can stay here.
  void ReturnCredits() {
    if (handler_ == nullptr || free_credit_count_ < kCreditCount / 2) return;
    loop_.Post([this, count = std::exchange(free_credit_count_, 0)] { io_.AddCredits(count); });
  }

  void HandleInputGrowth(std::size_t capacity) {
    partial_frame_capacity_ = capacity;
    if (handler_ != nullptr) handler_->HandleBufferChange();
  }

  void HandleLargeFrame(std::size_t capacity, std::size_t frame_size) {
    if (handler_ == nullptr) return;
    partial_frame_capacity_ = capacity;
    frame_reservation_ = handler_->ReserveFrame(frame_size, [this] {
      partial_frame_capacity_ = 0;
      loop_.Post([this] { io_.AdmitFrame(); });
    });
    handler_->HandleBufferChange();
  }

  void HandleDrained(std::size_t byte_count) {
    unsent_byte_count_ -= byte_count;
    if (handler_ != nullptr) handler_->HandleBufferChange();
  }

  void HandleClosed(const CloseReason& reason) {
    if (Handler* const handler = DetachHandler()) handler->HandleClosed(reason);
  }

  IoLoop& loop_;
  Handler* handler_;  // Null after the close.
  bool is_paused_ = false;
  bool is_delivery_scheduled_ = false;
  std::size_t free_credit_count_ = 0;
  std::size_t unsent_byte_count_ = 0;
  std::size_t partial_frame_capacity_ = 0;
  std::size_t queued_byte_count_ = 0;
  std::shared_ptr<void> frame_reservation_;
  std::list<Event> queue_;  // What has arrived during a pause.
  const Endpoint local_endpoint_;
  const Endpoint remote_endpoint_;
  ConnectionRegistry::Usage& usage_;
  IoHalf io_;
};

}  // namespace

ClientSocket::Pointer ClientSocket::Accept(IoLoop& loop, UniqueDescriptor socket,
                                           const ConnectionOptions& options,
                                           ConnectionRegistry& registry, Decoder decoder,
                                           Handler& handler) {
  return Accept(loop, DetachedSocket{std::move(socket)}, options, registry, std::move(decoder),
                handler);
}

ClientSocket::Pointer ClientSocket::Accept(IoLoop& loop, DetachedSocket socket,
                                           const ConnectionOptions& options,
                                           ConnectionRegistry& registry, Decoder decoder,
                                           Handler& handler) {
  return Pointer(
      new SplitSocket(loop, std::move(socket), options, registry, std::move(decoder), handler));
}

}  // namespace godwit::platform
