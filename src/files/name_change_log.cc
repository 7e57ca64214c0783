#include "files/name_change_log.h"

#include <algorithm>
#include <limits>

namespace godwit::files {
namespace {

constexpr std::size_t kMaxEntryCount = 4096;

SystemResult<std::int64_t> ReadChangeTime(FileSystem& file_system, const Directory& directory) {
  return file_system.GetMetadata(*directory.descriptor).map([](const FileMetadata& metadata) {
    return metadata.change_time.time_since_epoch().count();
  });
}

}  // namespace

Task<SystemResult<>> NameChangeLog::ApplyChange(std::vector<Change> changes,
                                                Function<SystemResult<>(FileSystem&)> job) {
  const OperationTracker::Scope scope(operations_);
  std::vector<Entry> entries(changes.size());
  const SystemResult<> result =
      co_await storage_.Run(JobLength::kShort, [&](FileSystem& file_system) {
        // An unknown time makes the interval empty, so that it accounts for no change time.
        using Limits = std::numeric_limits<std::int64_t>;
        for (std::size_t index = 0; index < changes.size(); ++index) {
          entries[index].change.set_old_change_time(
              ReadChangeTime(file_system, *changes[index].directory).value_or(Limits::max()));
        }
        const SystemResult<> job_result = job(file_system);
        for (std::size_t index = 0; index < changes.size(); ++index) {
          entries[index].change.set_new_change_time(
              ReadChangeTime(file_system, *changes[index].directory).value_or(Limits::min()));
        }
        return job_result;
      });

  for (std::size_t index = 0; index < changes.size(); ++index) {
    entries[index].directory = changes[index].directory->GetKey();
    entries[index].change.set_added_name(std::move(changes[index].added_name));
    entries_.push_back(std::move(entries[index]));
  }
  for (; entries_.size() > kMaxEntryCount; ++first_index_) entries_.pop_front();
  co_return result;
}

void NameChangeLog::HandleRequest(NodeId sender, const proto::FilesMessage& request) {
  tasks_.Spawn(SendChanges(sender, request));
}

Task<> NameChangeLog::SendChanges(NodeId recipient, proto::FilesMessage request) {
  const Generation generation = poll_.GetView().generation;
  // The recipient may already have seen the effect of a change that is not logged yet.
  co_await operations_.WaitForEarlierOperations();
  // The recipient may now be another incarnation, which uses the same request IDs.
  if (poll_.GetView().generation != generation) co_return;

  const proto::FilesMessage::ReadChanges& query = request.read_changes();
  const records::RecordKey directory = records::MakeFileKey(query.file_system_id(), query.inode());
  MemberPoll::Response response;
  response.set_end_index(first_index_ + entries_.size());
  response.set_is_complete(query.start_index() >= first_index_);
  if (response.is_complete()) {
    for (std::uint64_t index = query.start_index(); index < response.end_index(); ++index) {
      const Entry& entry = entries_[index - first_index_];
      if (entry.directory == directory) *response.add_changes() = entry.change;
    }
  }
  poll_.SendResponse(recipient, request.request_id(), std::move(response));
}

}  // namespace godwit::files
