#pragma once

#include <map>
#include <vector>

#include "base/task.h"
#include "namespace/intents/intents.h"
#include "namespace/transactions/link_names.h"

namespace godwit::files {

struct Context;
class FileService;

// Completes the changes of names that a failure has interrupted. After each death of a node, and
// when it joins, every node makes a *pass*: it replays the unfinished intents, and resolves the
// candidate names of its own handles. A replay takes the locks of the change, confirms that the
// intent has not ended, completes the change, and ends the intent.
class NameRecovery {
 public:
  explicit NameRecovery(Context& context) : context_(context) {}

  // Requires: the MemberPoll and the IntentLog have handled the view.
  void HandleView(FileService& service);
  void HandleRequest(FileService& service, NodeId sender, const proto::FilesMessage& request);

  // Makes every node start a pass, because a storage error has interrupted a change. `rename` is
  // that change's intent in this node's log, if it has one.
  Task<> RequestPass(const intent_log::Intent* rename = nullptr);

 private:
  void StartPass(FileService& service);
  Task<> ReplayIntents(std::uint64_t pass_id);
  std::vector<UnfinishedIntent> ListUnfinishedIntents();
  Task<> ReplayIntent(std::uint64_t pass_id, UnfinishedIntent intent);
  bool IsFirstRestorer(const UnfinishedIntent& intent) const;
  Task<> ResolveLink(FileService& service, AmbiguousLink link);

  Context& context_;
  std::vector<Member> live_members_;
  std::uint64_t last_pass_id_ = 0;
  // Those that live nodes have reported, by key.
  std::map<std::string, UnfinishedIntent> interrupted_renames_;
  TaskScope tasks_;
};

}  // namespace godwit::files
