#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "sessions/continuity/handover/context.h"

namespace godwit::handover {

// The receiving side of transfers; see Source.
class Destination {
 public:
  explicit Destination(Context& context) : context_(context) {}

  void HandleView();
  void HandleMessage(NodeId sender, const Message& message);
  // For a node that will exit once it has no session.
  void RefuseImports() { is_refusing_ = true; }

  // Returns the imported sessions that their source may still continue.
  std::set<sessions::SessionId> ListUnyieldedSessions() const;

 private:
  struct Transfer {
    std::uint64_t id = 0;
    std::map<std::uint64_t, proto::handover::Session> received_sessions;
    std::map<std::uint64_t, sessions::SessionCopy> prepared_sessions;
    std::vector<sessions::SessionPointer> imported_sessions;
    std::optional<std::size_t> adopting_count;  // Of sessions. Absent until the source yields them.
    bool is_released = false;                   // The source has discarded them, or is dead.
  };

  Task<> PrepareTransfer(NodeId source);
  // Imports all sessions or none.
  bool ImportSessions(Transfer& transfer, const Message::Commit& commit);
  Task<> AnswerCommit(NodeId source, std::shared_ptr<Transfer> transfer, bool is_imported);
  void AdoptSessions(NodeId source);
  Task<> AdoptSession(NodeId source, std::shared_ptr<Transfer> transfer,
                      sessions::SessionPointer session);
  void FinishAdoption(NodeId source, Transfer& transfer);
  // Starts the sessions if the source has yielded them, and discards them otherwise.
  void EndTransfer(NodeId source);

  Context& context_;
  bool is_refusing_ = false;
  std::map<NodeId, std::shared_ptr<Transfer>> transfers_;  // By source.
  TaskScope tasks_;
};

}  // namespace godwit::handover
