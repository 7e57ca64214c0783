#pragma once

#include <map>
#include <optional>

#include "effects/environment.h"
#include "records/directories/directory_store.h"
#include "records/directories/outbox.h"

namespace godwit::names {

// Answers a master's lookups and listings, and has the requesters read what it lacks.
class QueryServer {
 public:
  QueryServer(Environment environment, const records::BucketMap& buckets, DirectoryStore& store,
              Outbox& outbox, PatternMatcher match_pattern)
      : environment_(environment),
        buckets_(buckets),
        store_(store),
        outbox_(outbox),
        match_pattern_(match_pattern) {}

  // For a LookUp or a List.
  void HandleQuery(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  // Adds the reply for the granted item `index` of a Lock, as that of a lookup which never scans.
  wire::Reply& DescribeLockedEntry(DirectoryRecord& record, NodeId sender,
                                   const wire::Request& request, int index);
  void PlanRefresh(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void VerifyEntry(const DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void StoreEntry(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void StoreNames(DirectoryRecord& record, NodeId sender, const wire::Request& request);

  // Sets `entry`'s value if one is cached that is younger than `max_age`, or else its expired
  // value.
  void CopyValue(const DirectoryRecord& record, const EntryTable::Candidate& candidate,
                 Duration max_age, bool needs_permissions, std::uint64_t stamp,
                 wire::Entry& entry) const;

  // Stops trusting the values that `node` has supplied: its unsynced changes may be undone.
  void DistrustValues(NodeId node) { death_stamps_[node] = store_.TakeStamp(); }
  // Asks another node at once if a scan is needed.
  void RestartScan(DirectoryRecord& record);

 private:
  // One execution of a request.
  struct Query {
    DirectoryRecord& record;
    NodeId sender;
    const wire::Request& request;
    std::uint64_t stamp;
    std::uint64_t first_stamp;
    Duration max_age;
  };

  void LookUpName(const Query& query);
  void ListNames(const Query& query);
  static bool AreNamesValid(const Query& query);
  wire::Reply& AddReply(const Query& query);
  static void RecordNamesUse(const Query& query);
  void AwaitScan(const Query& query);
  void StartScan(DirectoryRecord& record, std::uint64_t stamp);
  void ResumeWaiters(DirectoryRecord& record);

  Environment environment_;
  const records::BucketMap& buckets_;
  DirectoryStore& store_;
  Outbox& outbox_;
  PatternMatcher match_pattern_;
  std::map<NodeId, std::uint64_t> death_stamps_;
};

}  // namespace godwit::names
