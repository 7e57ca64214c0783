#pragma once

#include <memory>
#include <set>
#include <span>

#include "effects/semaphore.h"
#include "namespace/resolution/entry_reader.h"
#include "records/directories/name_service.h"

namespace godwit::files {

// Gives a directory's record what this node reads from the storage: after a miss, and as that
// record's refresher; see names::RefreshState.
class RecordFiller {
 public:
  RecordFiller(Environment environment, names::NameService& names, EntryReader& reader)
      : environment_(environment),
        names_(names),
        reader_(reader),
        refresh_limit_(environment.scheduler, kMaxConcurrentRefreshCount) {}

  // Makes the scan that `answer` needs, and starts the refresh that it asks for. `record` is that
  // of the answer's query. Fails with kRetry if the directory has been renamed or removed.
  Task<Status> HandleAnswer(const Tree& tree, const Directory& directory,
                            const names::DirectoryId& record, const names::Answer& answer);

  // `entries` are the existing spellings of one name, which the answer with `stamp` had.
  void StoreEntries(const Directory& directory, names::Stamp stamp,
                    std::span<const StoredEntry> entries);

 private:
  static constexpr std::size_t kMaxConcurrentRefreshCount = 16;

  // It does not keep a share open whose clients have left.
  struct Refresh {
    std::weak_ptr<const ShareRoot> root;
    Directory directory;
    names::Query query;
  };

  Task<Status> ScanDirectory(const Tree& tree, const Directory& directory,
                             const names::Answer& answer);
  Task<> RefreshPeriodically(Refresh refresh);
  // Returns false if the refresh ends.
  Task<bool> RefreshOnce(const Refresh& refresh);
  Task<Status> RereadItems(const Tree& tree, const Directory& directory,
                           const names::Answer& answer);

  Environment environment_;
  names::NameService& names_;
  EntryReader& reader_;
  Semaphore refresh_limit_;
  std::set<records::RecordKey> refreshed_records_;
  TaskScope refreshes_;
};

}  // namespace godwit::files
