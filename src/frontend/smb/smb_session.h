#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include <boost/unordered/unordered_flat_map.hpp>

#include "frontend/smb/authenticator.h"
#include "frontend/smb/negotiation.h"
#include "sessions/session.h"

namespace godwit::frontend::smb {

// The position of a QUERY_DIRECTORY sequence.
struct Enumeration {
  enum class Phase : std::uint8_t { kSelf, kParent, kEntries, kEnd };

  std::string pattern;
  std::string cursor;
  Phase phase = Phase::kSelf;
};

// What the protocol adds to a handle.
struct OpenState {
  sessions::TreeId tree_id{};
  bool is_enumerating = false;
  std::uint64_t position = 0;  // FilePositionInformation; no read or write depends on it.
  std::unique_ptr<Enumeration> enumeration;
};

// Clients expect IPC$, but it has no pipes and is no tree of the sessions::Session.
enum class TreeKind : std::uint8_t { kShare, kIpc };

// What the protocol adds to a sessions::Session. It exists from the first step of the logon.
struct SmbSession : boost::intrusive_ref_counter<SmbSession, boost::thread_unsafe_counter> {
  explicit SmbSession(Scheduler& scheduler) : enumeration_completion(scheduler) {}

  OpenState* FindOpen(sessions::HandleId handle_id) {
    const auto entry = opens.find(handle_id);
    return entry == opens.end() ? nullptr : &entry->second;
  }

  std::uint64_t id = 0;
  sessions::SessionPointer core;                 // Null until the logon is complete.
  std::unique_ptr<Authenticator> authenticator;  // Between two steps of a logon.
  PreauthHash preauth_hash;
  std::optional<MessageSigner> signer;  // A guest has no keys.
  std::optional<MessageCipher> cipher;
  bool requires_signing = false;
  std::uint32_t last_tree_id = 0;
  boost::unordered_flat_map<sessions::TreeId, TreeKind> trees;
  boost::unordered_flat_map<sessions::HandleId, OpenState> opens;
  WaitQueue enumeration_completion;
};

using SmbSessionPointer = boost::intrusive_ptr<SmbSession>;

}  // namespace godwit::frontend::smb
