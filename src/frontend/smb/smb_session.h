#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include <boost/container/flat_map.hpp>

#include "effects/poll_timer.h"
#include "effects/semaphore.h"
#include "files/directories/directory_watch.h"
#include "frontend/rpc/pipe.h"
#include "frontend/smb/authentication/authenticator.h"
#include "frontend/smb/authentication/negotiation.h"
#include "frontend/smb/channel_sequence.h"
#include "frontend/smb/channel_set.h"
#include "frontend/smb/linux_client/reconnection_state.h"
#include "frontend/smb/lock_sequences.h"
#include "frontend/smb/wire/file_id.h"
#include "platform/tls/random.h"
#include "sessions/session.h"

namespace godwit::files {
class WriteOrder;
}  // namespace godwit::files

namespace godwit::frontend::smb {

// The position of a QUERY_DIRECTORY sequence.
struct Enumeration {
  // With kLost, the client may have missed a page, so only a restart succeeds.
  enum class Phase : std::uint8_t { kSelf, kParent, kEntries, kEnd, kLost };

  std::string pattern;
  std::string cursor;
  Phase phase = Phase::kSelf;
};

// What a handle keeps from its first CHANGE_NOTIFY on this node.
struct WatchState {
  WatchState(std::shared_ptr<files::DirectoryWatch> directory_watch,
             std::shared_ptr<sessions::NodeBudget> budget, const sessions::User& user)
      : watch(std::move(directory_watch)), charge(std::move(budget), user) {}
  WatchState(const WatchState&) = delete;
  WatchState& operator=(const WatchState&) = delete;
  ~WatchState() { watch->Stop(); }

  std::shared_ptr<files::DirectoryWatch> watch;  // Each waiting request has a reference too.
  sessions::ResourceCharge charge;
};

// See linux_client/linux_writes.h.
struct PartialWrite {
  locking::ByteRange range;
  std::string last_bytes;
};

// What the protocol adds to a handle.
struct OpenState final : sessions::HandleExtension {
  std::uint64_t position = 0;  // FilePositionInformation; no read or write depends on it.
  std::uint32_t next_attribute_index = 0;  // Of a scan of the extended attributes.
  ChannelSequence channel_sequence;
  std::shared_ptr<LockSequences> lock_sequences;  // Only with multichannel.
  std::unique_ptr<PartialWrite> partial_write;    // The latest of a Linux handle with O_SYNC.
  std::unique_ptr<Enumeration> enumeration;
  // Keeps pipelined requests from returning the same entries.
  std::shared_ptr<Semaphore> enumeration_mutex;
  // Those of the first CHANGE_NOTIFY, which apply to the later ones too, also after a move.
  std::optional<files::WatchOptions> watch_options;
  std::shared_ptr<WatchState> watch;     // The only reference.
  bool may_have_missed_changes = false;  // Since a reconnection, until its next watch.
  // Has the server-side copies that use the handle, and the requests in WaitForCopies, which own
  // it.
  std::weak_ptr<files::WriteOrder> copy_order;
};

// A handle in IPC$.
struct OpenPipe {
  OpenPipe(sessions::TreeId tree, rpc::Service service,
           std::shared_ptr<sessions::NodeBudget> budget, const sessions::User& user)
      : tree_id(tree), pipe(service), charge(std::move(budget), user) {}

  sessions::TreeId tree_id;
  rpc::Pipe pipe;
  std::weak_ptr<PollTimer> reader;  // Of the READ that waits, which a move repeats.
  sessions::ResourceCharge charge;
};

// IPC$ is no tree of the sessions::Session.
enum class TreeKind : std::uint8_t { kShare, kIpc };

// What the protocol adds to a sessions::Session. It exists from the first step of the logon.
// It outlives a logoff, because the responses to later requests still need its keys.
struct SmbSession : boost::intrusive_ref_counter<SmbSession, boost::thread_unsafe_counter> {
  explicit SmbSession(Negotiation logon_negotiation) : negotiation(std::move(logon_negotiation)) {}

  // True from the end of the logon to the logoff, or to a logon that replaces this session.
  bool IsEstablished() const { return core && !core->HasEnded(); }
  // True while `core` refers to `channels`.
  bool IsAttached() const { return core && core->GetAttachment().link != nullptr; }

  FileId GetFileId(sessions::HandleId handle_id,
                   const std::optional<HandleTags>& tags = std::nullopt) const {
    return EncodeFileId(handle_id, id, tags);
  }

  // Returns false for the FileId of another session, even if this one has reconnected its handle.
  bool OwnsFileId(const FileId& file_id) const { return IsFileIdOfSession(file_id, id); }

  std::optional<sessions::TreeId> FindTreeId(sessions::HandleId handle_id) const {
    const auto pipe = pipes.find(handle_id);
    return pipe != pipes.end() ? pipe->second.tree_id : core->GetHandles().FindTreeId(handle_id);
  }

  sessions::TreeId AllocateTreeId() {
    do {
      ++last_tree_id;
    } while (last_tree_id == 0 || last_tree_id == UINT32_MAX ||
             trees.contains(sessions::TreeId{last_tree_id}));
    return sessions::TreeId{last_tree_id};
  }

  std::uint64_t id = 0;                          // That of `core` too.
  sessions::SessionPointer core;                 // Null until the logon is complete.
  std::unique_ptr<Authenticator> authenticator;  // Between two steps of a logon.
  ChannelSet channels{*this};
  // These two are those of the logon's connection.
  const Negotiation negotiation;
  std::shared_ptr<ReconnectionState> reconnection_state;
  PreauthHash preauth_hash;
  std::optional<KeyMaterial> key_material;  // Of the Transport's keys. A guest can have none.
  bool has_predecessor = false;             // Its logon has named a previous session.
  bool requires_signing = false;
  bool requires_encryption = false;
  // Random, because a client can send a lost session's TreeId with the new SessionId.
  std::uint32_t last_tree_id = static_cast<std::uint32_t>(platform::GenerateRandomInteger());
  boost::container::small_flat_map<sessions::TreeId, TreeKind, 4> trees;
  std::map<sessions::HandleId, OpenPipe> pipes;
  std::uint64_t listing_count = 0;  // Of the QUERY_DIRECTORY sequences that have started.
};

using SmbSessionPointer = boost::intrusive_ptr<SmbSession>;

// The logon that makes a connection a channel of an existing session.
struct Binding {
  std::unique_ptr<Authenticator> authenticator;
  PreauthHash preauth_hash;
};

}  // namespace godwit::frontend::smb
