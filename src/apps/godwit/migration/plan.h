#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "apps/godwit/migration/smb_conf.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli::migration {

struct Options {
  std::set<std::string> ignored_keys;              // See Parameter::key.
  std::map<std::string, std::string> domain_sids;  // By NormalizeName(domain).
};

enum class GuestAccess : std::uint8_t { kNone, kRead, kWrite };

struct ListEntry {
  std::string name;
  proto::ShareAccessRequest::Kind kind = proto::ShareAccessRequest::ANY;
};

struct SharePlan {
  Parameter header;
  std::string path;
  std::vector<ListEntry> write_list;
  std::vector<ListEntry> read_list;
  GuestAccess guest_access = GuestAccess::kNone;
  std::string group;  // Empty to keep the default.
  bool hides_unreadable_entries = false;
  bool is_dfs_root = false;
  bool has_home_directories = false;
  std::uint32_t recycle_days = 0;
  std::string blocked_names;
  bool is_continuously_available = false;
};

struct RangePlan {
  Parameter parameter;
  proto::IdRange range;
};

// A line that is not carried over, or only in part.
struct Omission {
  Parameter parameter;
  std::string reason;
  bool needs_action = false;   // A share, a user's access or an ID range is missing because of it.
  bool protects_data = false;  // From disclosure, loss or untraceable changes.
  // If the action is to decide whether this name may write to that share.
  std::string share;
  std::string undecided_writer;
};

// What corresponds to a Samba configuration. It gives nobody access that Samba's lists refuse.
struct Plan {
  std::vector<SharePlan> shares;
  std::vector<RangePlan> ranges;
  std::vector<Omission> omissions;
};

// Fails for a value that Samba would not accept either.
Result<Plan, Error> BuildPlan(const std::vector<Parameter>& parameters, const Options& options);

}  // namespace godwit::cli::migration
