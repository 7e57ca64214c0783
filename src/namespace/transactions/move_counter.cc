#include "namespace/transactions/move_counter.h"

#include <absl/container/inlined_vector.h>

#include "file_store/names.h"

namespace godwit::files {

records::ScopedLock MoveCounter::StartMove(std::string_view path) {
  absl::InlinedVector<Counter*, 16> counters;
  do {
    path = GetParentPath(path);
    counters.push_back(&counters_.at(HashName(path) % kCounterCount));
    ++counters.back()->started_count;
  } while (!path.empty());
  return records::ScopedLock([counters] {
    for (Counter* counter : counters) ++counter->completed_count;
  });
}

Task<MoveCounts> MoveCounter::QueryCounts(std::string directory_path) {
  proto::FilesMessage request;
  request.set_count_moves(HashName(directory_path));
  while (true) {
    MoveCounts counts{poll_.GetView().generation};
    for (const auto& [node, response] : co_await poll_.AskMembers(request)) {
      counts.started_count += response.started_move_count();
      counts.completed_count += response.completed_move_count();
    }
    if (counts.generation == poll_.GetView().generation) co_return counts;
  }
}

void MoveCounter::HandleRequest(NodeId sender, const proto::FilesMessage& message) {
  const Counter& counter = counters_.at(message.count_moves() % kCounterCount);
  proto::FilesMessage::Response response;
  response.set_started_move_count(counter.started_count);
  response.set_completed_move_count(counter.completed_count);
  poll_.SendResponse(sender, message.request_id(), std::move(response));
}

}  // namespace godwit::files
