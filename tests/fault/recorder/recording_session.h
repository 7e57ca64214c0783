#pragma once

#include "effects/scheduler.h"
#include "fault/history/history_file.h"
#include "fault/recorder/data_set.h"
#include "fault/recorder/protocol_session.h"

namespace godwit::fault {

// What the sessions of one process share.
struct RecorderContext {
  Scheduler& scheduler;
  HistoryWriter& history;
  const DataSet& data_set;
  SessionFactory create_session;
};

// A request that succeeded.
struct Success {
  OperationIndex index;
  Value value;
  std::uint64_t handle_id;
};

// Sends the requests of one session, one at a time, and records each attempt.
class RecordingSession {
 public:
  using Outcome = Task<std::optional<Success>>;

  RecordingSession(const RecorderContext& context, Protocol protocol, std::optional<NodeId> node)
      : context_(context), protocol_(protocol), session_(context.create_session(protocol, node)) {}

  // The first request is a kConnect. Repeats the request while it gets kRetry, and sends nothing
  // once the session is lost. `expected_value` is that of a kCommit's comparison.
  Outcome SendRequest(Operation operation, Value expected_value = {}) {
    return SendAttempts(operation, 0, expected_value);
  }

  // The same for a request on the handle that `open` returned.
  Outcome SendRequest(const Success& open, Operation operation);

  bool IsLost() const { return is_lost_; }

 private:
  Outcome SendAttempts(Operation operation, std::uint64_t handle_id, Value expected_value);
  void RecordAnswer(const Answer& answer, Operation& record);

  const RecorderContext& context_;
  const Protocol protocol_;
  std::unique_ptr<ProtocolSession> session_;
  OperationIndex connect_index_ = kNoOperation;
  bool is_lost_ = false;
};

}  // namespace godwit::fault
