#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>

#include "file_store/location.h"
#include "intent_log/intent_log.h"
#include "records/lock_service.h"
#include "volumes/member_poll.h"

namespace godwit::files {

// The permissions of the private files whose names were removed within the last kWindow, on any
// node. See "Saves" in docs/permissions.md.
//
// A node publishes an entry before it removes the name: it commits the entry to its intent log, and
// sends it to every node that can answer a client. A node that joins gets the entries of live nodes
// from them, and those of dead nodes from their logs. Of two entries with one key, that with the
// higher version applies, so neither their order nor a repetition matters. A version exceeds all
// that its publisher has learned of, also expired ones, so the nodes' clocks need not agree.
// tests/model/removed_entries.pml models this.
//
// No entry is evicted. A limit on the rate of publications bounds the memory instead.
//
// If a full volume leaves the log no space for an entry, it gets the user's *wildcard*: one intent
// that stands for all such entries, matches every name and allows only that user. Only its writer's
// death brings it into force.
class RemovedEntries {
 public:
  // It counts only the time during which this node has a lease, and starts again when the entry's
  // publisher dies or this node joins. It exceeds the 60 s for which Windows awaits a silent
  // server.
  static constexpr Duration kWindow = 90s;
  // A node publishes kBurstSize bytes of entries without delay, and then kBytesPerSecond. A user
  // with less than kUserReserveSize of them in the window is not delayed.
  static constexpr std::int64_t kBurstSize = 8 << 20;
  static constexpr std::int64_t kBytesPerSecond = 128 << 10;
  static constexpr std::int64_t kUserReserveSize = 32 << 10;

  // The directory, a hash of the name, and the UID of the user who removed it.
  using Key = std::tuple<records::RecordKey, std::uint64_t, std::uint32_t>;

  // A directory can be renamed between the two steps of a save, or be deleted and created again. So
  // an entry applies to a name with either its key or its path.
  struct Name {
    Key key;
    std::uint64_t path_hash = 0;  // Of the absolute path and the UID. Zero matches none.
  };

  RemovedEntries(Environment environment, MemberPoll& poll, intent_log::IntentLog& log,
                 std::function<bool()> has_lease);

  // Requires: the MemberPoll has handled the view.
  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

  // Precedes the removal of the name of `file`, which must not happen after a failure.
  // `permissions` is null unless the file is private. Such a removal only cancels an entry of that
  // name, and does nothing without one. It can be withdrawn. Sets `published`, unless that is
  // null, to the entry.
  Task<Status> RecordRemoval(Name name, records::RecordKey file, const FilePermissions* permissions,
                             proto::RemovedEntry* published);

  // Precedes a removal that can be later than its RecordRemoval, or on another node. Starts the
  // window of `entry` again, unless this node has just published it.
  Task<Status> RenewEntry(proto::RemovedEntry entry, records::RecordKey file);

  // The storage can block a removal for any time. While the result exists, the entries that this
  // node has published for `file` do not expire.
  records::ScopedLock RetainEntries(records::RecordKey file);

  // Fails only with kWithdrawn, while this node joins.
  Task<Result<std::optional<FilePermissions>>> FindPermissions(Name name);

 private:
  // Counts the seconds of the window.
  using Tick = std::int64_t;

  struct Entry {
    proto::RemovedEntry message;
    Tick import_tick = 0;
    bool is_own = false;  // This node has published it at `import_tick`.
  };

  struct Publication {
    intent_log::IntentId intent_id;  // Its version also orders the user's wildcards.
    Key key;
    records::RecordKey file;
    std::int64_t size = 0;
    Tick tick = 0;
  };

  const proto::RemovedEntry* FindEntry(const Key& key) const;
  const proto::RemovedEntry* FindLatestEntry(const Name& name) const;
  void RemovePath(const proto::RemovedEntry& message);
  void ImportEntry(const proto::RemovedEntry& message);
  Task<Status> WaitForBudget(std::uint32_t uid);
  Task<Status> PublishEntry(proto::RemovedEntry message, records::RecordKey file);
  Task<Status> LogEntry(intent_log::Intent intent, proto::RemovedEntry message);
  Task<> RepeatPublication(Publication publication);
  Task<> FetchEntries();
  Task<> WaitForFlag(const bool& flag);
  void SendEntries(NodeId recipient, bool includes_other_nodes);
  void ScheduleTick();
  void HandleTick();

  Environment environment_;
  MemberPoll& poll_;
  intent_log::IntentLog& log_;
  std::function<bool()> has_lease_;
  std::map<Key, Entry> entries_;
  std::map<std::uint64_t, Key> keys_by_path_hash_;  // Of the latest entry with each path.
  std::deque<std::pair<Tick, Key>> imports_;        // The oldest first, as in `publications_`.
  std::deque<Publication> publications_;
  std::map<std::uint32_t, std::int64_t> published_sizes_;  // Of `publications_`, by UID.
  std::int64_t logged_size_ = 0;  // An upper bound for the intents of `publications_`.
  std::uint64_t publication_count_ = 0;
  std::int64_t max_version_ = 0;  // Of this node's publications.
  std::int64_t max_known_version_ = 0;
  std::multiset<records::RecordKey> retained_files_;
  std::int64_t budget_ = kBurstSize;
  Tick tick_ = 0;
  bool is_fetch_started_ = false;
  bool has_member_versions_ = false;  // `max_known_version_` covers those of the members.
  bool is_fetched_ = false;
  Timer timer_{environment_.scheduler};
  WaitQueue progress_{environment_.scheduler};
  TaskScope tasks_;
};

}  // namespace godwit::files
