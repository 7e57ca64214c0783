#pragma once

// Reads the intents for NameRecovery. If this node's own read fails, the other members repeat it,
// so that a fault of one host does not fail that node's requests.

#include <optional>

#include "base/task.h"
#include "namespace/intents/intents.h"

namespace godwit::files {

struct Context;

class IntentReader {
 public:
  explicit IntentReader(Context& context) : context_(context) {}

  // These two return what the functions in intents.h do.
  Task<IntentList> ListIntents();
  Task<SystemResult<std::optional<proto::Intent>>> ReadIntent(const proto::Intent& intent);

  void HandleRequest(NodeId sender, const proto::FilesMessage& message);

 private:
  // Returns nullopt unless a member has read the intents.
  Task<std::optional<std::vector<proto::Intent>>> AskMembers(
      proto::FilesMessage::IntentQuery query);
  Task<> AnswerQuery(NodeId sender, std::uint64_t request_id,
                     proto::FilesMessage::IntentQuery query);

  Context& context_;
  TaskScope tasks_;
};

}  // namespace godwit::files
