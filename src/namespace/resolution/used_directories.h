#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "file_store/location.h"
#include "files/handles/handle_table.h"
#include "namespace/intents/recovery_gate.h"
#include "records/directories/name_service.h"

namespace godwit::files {

struct ShareRoot;

// The lock of a directory that its users share, and that its rename needs exclusively.
inline constexpr char kUseLock[] = "/use";

// The directories that are *in use* on this node: those above its handles, its requests and its
// connected shares. It holds the use lock of each, so no other node renames it, and the paths of
// open files change only through their own link state. The locks belong to inode numbers, and so
// also hold through another mount. All paths are absolute.
//
// Only a request *pins* its path. Any other use begins under such a pin, here or on the node that
// has sent its path, and is looked up before a lock is released. So a handle costs nothing.
class UsedDirectories {
 public:
  UsedDirectories(Environment environment, names::NameService& names, const HandleTable& handles,
                  const RecoveryGate& gate)
      : environment_(environment),
        names_(names),
        handles_(handles),
        gate_(gate),
        grant_(environment.scheduler),
        idle_timer_(environment.scheduler) {}

  // Keeps the locks that this node has of the directories above `path`.
  records::ScopedLock PinPath(std::string path, PathUse use = PathUse::kClosing);

  // Keeps those of `root` and its `ancestors`, as an open handle does, while it exists.
  void PinRoot(const std::shared_ptr<const ShareRoot>& root, std::uint32_t file_system_id,
               const Ancestors& ancestors);
  bool IsRootPinned(const std::shared_ptr<const ShareRoot>& root) const {
    return roots_.contains(root);
  }

  // Returns true once this node has the locks of the `ancestors` of the directory at `path`.
  // Without `can_wait`, it returns false instead of waiting for a rename or a takeover.
  Task<bool> LockDirectories(std::uint32_t file_system_id, std::string path, Ancestors ancestors,
                             bool can_wait = true);
  // The same for the directories above a link's name.
  Task<> LockParents(std::uint32_t file_system_id, const locking::LinkName& name);
  // Requests the same locks without waiting, so that they share the round trip of a lookup.
  void StartLocking(const Directory& directory);

  // Returns true if the directory and its ancestors have had their paths since their locks were
  // granted. They then keep them.
  bool IsVerified(const Directory& directory);
  // Requires: a pin has kept their locks since before that verification.
  void MarkVerified(const Directory& directory);

  // Returns the paths under which this node has locked a directory.
  std::vector<std::string> ListPaths(records::RecordKey directory) const;
  // Releases its locks unless it is in use. Unless that use is kOpen, the requests that begin below
  // it then wait for `delay`, so that they cannot starve its rename.
  PathUse RecallDirectory(records::RecordKey directory, Duration delay);
  // Returns the remaining time of such a delay.
  Duration GetRecallDelay(const Directory& directory);

 private:
  // A directory has several paths if its volume has several mounts, and a path has several
  // directories shortly after a removal.
  using Key = std::pair<records::RecordKey, std::string>;

  struct KeyOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): the standard names it.
    using View = std::pair<records::RecordKey, std::string_view>;
    bool operator()(const View& left, const View& right) const { return left < right; }
  };

  struct Use {
    names::Lock lock;  // Not held while it is requested.
    bool is_blocked = false;
    bool is_verified = false;
    bool is_recent = true;  // Since the last idle check.
  };

  using Uses = std::map<Key, Use, KeyOrder>;

  bool IsKnownAsVerified(const Directory& directory) const;
  Use* FindLevel(const KeyOrder::View& level);
  Uses::iterator EraseUse(Uses::iterator entry);
  // Requests the lock if the directory is not in use yet.
  Use& FindOrLock(const KeyOrder::View& level);
  Task<> AcquireLock(records::RecordKey directory, Use& use);
  PathUse FindUse(const Key& key, const Use& use);
  // Checks one batch, from `first_key` on, and schedules the next.
  void ReleaseIdleLocks(const Key& first_key = {});

  Environment environment_;
  names::NameService& names_;
  const HandleTable& handles_;
  const RecoveryGate& gate_;
  Uses uses_;
  // The newest use of each directory, unless that has ended. It saves the search of the tree.
  boost::unordered_flat_map<records::RecordKey, Uses::value_type*> newest_uses_;
  // The directories for which IsVerified has been true since the last release or idle check, with a
  // hash of their paths and ancestors. It saves a search of `uses_` for each level.
  boost::unordered_flat_map<records::RecordKey, std::uint64_t> verified_directories_;
  std::multimap<std::string, PathUse> pins_;
  std::map<std::weak_ptr<const ShareRoot>, std::vector<Key>, std::owner_less<>> roots_;
  std::map<records::RecordKey, Time> recall_deadlines_;
  WaitQueue grant_;
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::files
