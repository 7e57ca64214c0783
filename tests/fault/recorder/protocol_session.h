#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/function.h"
#include "base/task.h"
#include "fault/history/operation.h"

namespace godwit::fault {

// The server's ID of a handle.
struct HandleId {
  std::uint64_t number = 0;           // As administrators see it.
  std::uint64_t volatile_number = 0;  // The other half of an SMB FileId.
};

struct Request {
  const Operation& operation;
  // The file to open, the new name, the directory to list, or the prefix of a pair of keys.
  std::string path;
  HandleId handle_id;
  std::uint64_t session_id = 0;  // kForceClose, which ends the session without a `handle_id`.
  Value expected_value;          // kCommit.
  Callback queued_handler;       // kLock: runs when the interim answer arrives.
};

struct Answer {
  Status status;
  NodeId node{};
  std::uint8_t address_index = 0;  // See Operation.
  HandleId handle_id;              // kOpen.
  std::uint64_t session_id = 0;    // kFindSession; 0 if the answer names none.
  std::optional<Value> value;      // kRead, kGet and kList.
  Version fencing_token;           // kOpen and kLock.
  EntryInfos infos;
};

// One session of one wire protocol: all that a recorder for another protocol has to implement.
class ProtocolSession {
 public:
  virtual ~ProtocolSession() = default;

  // Returns kRetry instead of retrying. Once the session is lost, returns kSessionLost; only a
  // kCommit may continue in another session. Calls may overlap.
  virtual Task<Answer> SendRequest(Request request) = 0;
};

// Without a node, the session starts at any public address.
using SessionFactory =
    std::function<std::unique_ptr<ProtocolSession>(Protocol protocol, std::optional<NodeId> node)>;

}  // namespace godwit::fault
