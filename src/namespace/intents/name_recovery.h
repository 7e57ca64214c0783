#pragma once

#include <map>
#include <vector>

#include "base/task.h"
#include "namespace/intents/intents.h"
#include "namespace/intents/link_name_resolver.h"
#include "volumes/member_poll.h"

namespace godwit::files {

class IntentReplayer;
class RecoveryGate;

// Completes the changes of names that a failure has interrupted. After each death of a node, and
// when it joins, every node makes a *pass*: it replays the unfinished intents, and resolves the
// candidate names of its own handles.
class NameRecovery {
 public:
  struct Services {
    Environment environment;
    const std::string& cluster_directory;
    MemberPoll& poll;
    intent_log::IntentLog& intent_log;
    RecoveryGate& gate;
    IntentReplayer& replayer;
    LinkNameResolver& link_names;
  };

  explicit NameRecovery(Services services) : services_(services) {}

  // Requires: the MemberPoll and the IntentLog have handled the view.
  void HandleView();
  void HandleRequest(NodeId sender, const proto::FilesMessage& request);

  // Makes every node start a pass, because a storage error has interrupted a change. `rename` is
  // that change's intent in this node's log, if it has one.
  Task<> RequestPass(const intent_log::Intent* rename = nullptr);

 private:
  Task<> JoinCluster();
  void StartPass();
  Task<> ReplayIntents(std::uint64_t pass_id);
  std::vector<UnfinishedIntent> ListUnfinishedIntents();
  Task<> ReplayIntent(std::uint64_t pass_id, UnfinishedIntent intent);
  bool IsFirstRestorer(const UnfinishedIntent& intent) const;
  Task<> ResolveLink(AmbiguousLink link);

  Services services_;
  std::vector<Member> live_members_;
  std::uint64_t last_pass_id_ = 0;
  // Those that live nodes have reported, by key.
  std::map<std::string, UnfinishedIntent> interrupted_renames_;
  TaskScope tasks_;
};

}  // namespace godwit::files
