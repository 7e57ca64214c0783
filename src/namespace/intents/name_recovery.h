#pragma once

#include <memory>
#include <vector>

#include "base/task.h"
#include "godwit/proto/files.pb.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/transactions/link_names.h"

namespace godwit::files {

struct Context;
class FileService;

// Completes the changes of names that a failure has interrupted. After each death of a node, and
// when it joins, every node makes a *pass*: it completes the stored intents, and resolves the
// candidate names of its own handles. Each step takes the locks of the change, and then checks that
// it is still needed.
class NameRecovery {
 public:
  explicit NameRecovery(Context& context) : context_(context) {}

  // Requires: the MemberPoll has handled the view.
  void HandleView(FileService& service);

  // Makes every node start a pass, because a storage error has interrupted a change.
  Task<> RequestPass();
  void StartPass(FileService& service);

 private:
  struct Blocks {
    RecoveryGate::Step step;
    std::vector<records::ScopedLock> locks;
  };

  Task<> PrepareReserve();
  Task<> NarrowBlock(proto::Intent intent, std::weak_ptr<Blocks> blocks);
  Task<> CompleteIntents(std::uint64_t pass_id);
  Task<> CompleteIntent(std::uint64_t pass_id, proto::Intent intent);
  Task<> ResolveLink(FileService& service, AmbiguousLink link);

  Context& context_;
  std::vector<Member> live_members_;
  std::uint64_t last_pass_id_ = 0;
  bool needs_reserve_ = true;
  TaskScope tasks_;
};

}  // namespace godwit::files
