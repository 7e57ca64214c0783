#pragma once

#include <vector>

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
  HandleId handle_id;
  std::uint64_t session_id;
};

// Sends the requests of one session, and records each attempt.
class RecordingSession {
 public:
  using Outcome = Task<std::optional<Success>>;

  RecordingSession(const RecorderContext& context, Protocol protocol, std::optional<NodeId> node)
      : context_(context), protocol_(protocol), session_(context.create_session(protocol, node)) {}

  // The first request is a kConnect. Repeats the request while it gets kRetry, and once if it is a
  // write, flush or rename that gets a storage error. Sends nothing once the session is lost.
  // `expected_value` is that of a kCommit's comparison.
  Outcome SendRequest(Operation operation, Value expected_value = {}) {
    return SendAttempts(operation, {.expected_value = expected_value});
  }

  // The same for a request on the handle that `open` returned. The default object is the handle's.
  Outcome SendRequest(const Success& open, Operation operation);

  // Sends all of `operations`, on the handle `open` if there is one, and then awaits their answers.
  Task<> SendPipelined(std::optional<Success> open, std::vector<Operation> operations);

  // Sends a kUseOldHandle with the ID that another session got by `open`.
  Outcome UseOldHandle(const Success& open) {
    return SendAttempts({.kind = OperationKind::kUseOldHandle}, {.handle_id = open.handle_id});
  }

  // Closes the handle `open` of `target`, which the server knows as `session_id`, or without a
  // handle that whole session.
  Outcome SendForcedClose(const RecordingSession& target, std::uint64_t session_id,
                          const std::optional<Success>& open);

  const RecorderContext& GetContext() const { return context_; }
  void MarkRequestsUnrelated() { is_unrelated_ = true; }
  bool IsLost() const { return is_lost_; }
  bool HasStorageError() const { return has_storage_error_; }

 private:
  // The fields of a Request that the history omits.
  struct Arguments {
    HandleId handle_id;
    std::uint64_t session_id = 0;
    Value expected_value;
  };

  Outcome SendAttempts(Operation operation, Arguments arguments);
  void RecordAnswer(const Answer& answer, Operation& record);

  const RecorderContext& context_;
  const Protocol protocol_;
  std::unique_ptr<ProtocolSession> session_;
  OperationIndex connect_index_ = kNoOperation;
  bool is_unrelated_ = false;
  bool is_lost_ = false;
  bool has_storage_error_ = false;
};

}  // namespace godwit::fault
