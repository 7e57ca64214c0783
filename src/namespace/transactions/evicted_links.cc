#include "namespace/transactions/evicted_links.h"

#include <algorithm>

#include "file_store/names.h"
#include "godwit/proto/files.pb.h"
#include "records/protocol/entry_origin.h"
#include "records/record_manager.h"

namespace godwit::files {

bool HasEvictedLinkBelow(records::RecordManager& records, std::string_view directory,
                         std::span<const Member> evicted) {
  const auto is_evicted = [evicted](NodeId node) {
    return std::ranges::find(evicted, node, &Member::id) != evicted.end();
  };
  const auto is_below = [directory](const locking::LinkState& link) {
    proto::RemovalTarget target;
    if (link.names.empty() && target.ParseFromString(link.removal_target))
      return IsBelow(target.opened_path(), directory);
    return std::ranges::any_of(link.names, [directory](const locking::LinkName& name) {
      return IsBelow(name.path, directory);
    });
  };
  if (evicted.empty()) return false;

  bool has_link = false;
  records.GetStore().VisitRecords([&](const records::RecordKey&, records::Record& record) {
    const locking::OpenTable& opens = record.table.GetOpens();
    if (has_link || std::ranges::none_of(opens.GetLinkStates(), is_below)) return;
    has_link = std::ranges::any_of(opens.GetEntries(), [&](const locking::OpenEntry& entry) {
      return is_evicted(records::GetOrigin(entry.id));
    });
  });
  return has_link;
}

}  // namespace godwit::files
