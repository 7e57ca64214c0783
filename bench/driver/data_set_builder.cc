#include "bench/driver/data_set_builder.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include <boost/unordered/unordered_flat_set.hpp>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include "bench/driver/acl_writer.h"
#include "bench/driver/cluster_control.h"
#include "bench/driver/tasks.h"
#include "bench/driver/workers.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::bench {
namespace {

constexpr std::size_t kMinFilesPerWorker = 64;
constexpr std::size_t kConcurrentFilesPerWorker = 32;

[[noreturn]] void ExitWithCreationError(std::string_view path, std::string_view cause) {
  ExitWithError(fmt::format("cannot create {:?}: {}", path, cause));
}

// Returns the bytes at `offset` that one write transfers; none for a sparse file.
std::string MakeChunk(const PathState& state, std::uint64_t offset) {
  if (state.fill_byte == 0) return {};
  return std::string(std::min(state.size - offset, client::kMaxTransferSize),
                     static_cast<char>(state.fill_byte));
}

std::span<const PathId> GetPart(std::span<const PathId> ids, std::size_t index, std::size_t count) {
  return {ids.begin() + ids.size() * index / count, ids.begin() + ids.size() * (index + 1) / count};
}

// Sets errno on failure. A file that has the right size is overwritten without a truncation, which
// is slow on network storage, and would race with another host's write of the same data.
bool WriteFile(const std::filesystem::path& path, const PathState& state) {
  const platform::UniqueDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0666));
  struct stat status;
  if (!file.IsOpen() || fstat(*file, &status) != 0) return false;
  const bool is_reusable = state.fill_byte != 0 && std::cmp_equal(status.st_size, state.size);
  if (status.st_size > 0 && !is_reusable && ftruncate(*file, 0) != 0) return false;
  std::uint64_t offset = 0;
  for (std::string chunk; !(chunk = MakeChunk(state, offset)).empty();) {
    const ssize_t count = write(*file, chunk.data(), chunk.size());
    if (count < 0) return false;
    offset += count;
  }
  return offset == state.size || ftruncate(*file, state.size) == 0;
}

// Creates files through one session, and exits the program on failure.
class RemoteWriter {
 public:
  RemoteWriter(const client::Configuration& configuration) {
    Run(1,
        [&](std::size_t) -> Task<> { session_ = co_await ConnectSession(loop_, configuration); });
  }

  void Run(std::size_t task_count, absl::FunctionRef<Task<>(std::size_t)> make_task) {
    RunTasks(loop_, task_count, make_task, kConcurrentFilesPerWorker);
  }

  Task<> CreateFile(std::string path, PathState state) {
    co_await CreateAncestors(path);
    proto::Request request;
    request.mutable_open()->set_tree_id(session_->GetTreeId(kShareName));
    request.mutable_open()->set_path(path);
    request.mutable_open()->set_access(proto::ACCESS_RIGHT_WRITE_DATA);
    request.mutable_open()->set_disposition(proto::OpenRequest::OVERWRITE_IF);
    const proto::Response response = co_await SendRequest(request, path);
    const client::Handle handle{response.open().handle_id(), session_->GetEpoch()};

    request.mutable_write()->set_handle_id(handle.id);
    std::uint64_t offset = 0;
    for (; !(*request.mutable_data() = MakeChunk(state, offset)).empty();
         offset += request.data().size()) {
      request.mutable_write()->set_offset(offset);
      co_await SendRequest(request, path, handle);
    }
    if (offset < state.size) {
      request.mutable_set_info()->set_handle_id(handle.id);
      request.mutable_set_info()->set_size(state.size);
      co_await SendRequest(request, path, handle);
    }
    request.mutable_close()->set_handle_id(handle.id);
    co_await SendRequest(request, path, handle);
  }

  Task<bool> IsAbsent(std::string path) {
    proto::Request request;
    request.mutable_stat()->set_tree_id(session_->GetTreeId(kShareName));
    request.mutable_stat()->set_path(std::move(path));
    const proto::Response response = co_await client::Call(*session_, std::move(request));
    co_return static_cast<Status>(response.status()) == Status::kObjectNameNotFound;
  }

  Task<bool> DeleteFile(std::string path) {
    proto::Request request;
    request.mutable_remove()->set_tree_id(session_->GetTreeId(kShareName));
    request.mutable_remove()->set_path(std::move(path));
    co_return (co_await client::Call(*session_, std::move(request))).status() == 0;
  }

 private:
  Task<> CreateAncestors(const std::string& path) {
    for (std::size_t end = path.find('/'); end != std::string::npos;
         end = path.find('/', end + 1)) {
      const std::string directory = path.substr(0, end);
      if (directories_.contains(directory)) continue;
      proto::Request request;
      request.mutable_make_directory()->set_tree_id(session_->GetTreeId(kShareName));
      request.mutable_make_directory()->set_path(directory);
      co_await SendRequest(request, directory);
      directories_.insert(directory);
    }
  }

  Task<proto::Response> SendRequest(const proto::Request& request, std::string_view path,
                                    std::optional<client::Handle> handle = {}) {
    proto::Response response = co_await client::Call(*session_, request, {handle});
    const auto status = static_cast<Status>(response.status());
    if (status != Status::kSuccess && status != Status::kObjectNameCollision) {
      ExitWithCreationError(path, GetStatusName(status));
    }
    co_return response;
  }

  platform::EventLoop loop_;
  std::unique_ptr<client::Session> session_;
  boost::unordered_flat_set<std::string> directories_;  // Known to exist.
};

}  // namespace

DataSetBuilder::DataSetBuilder(const DataSet& data_set, const Target& target,
                               std::filesystem::path share_directory, const HostGroup& hosts,
                               std::size_t max_worker_count)
    : data_set_(data_set),
      configuration_(target.configuration),
      share_directory_(std::move(share_directory)),
      hosts_(hosts),
      max_worker_count_(max_worker_count),
      stores_acls_(target.smb && !share_directory_.empty() && geteuid() == 0) {}

void DataSetBuilder::Build() const {
  const bool may_have_marker = hosts_.IsCoordinator() && !data_set_.GetMarkerPath().empty();
  if (!hosts_.BroadcastFlag(may_have_marker && DeleteMarkers())) {
    std::vector<PathId> ids;
    for (PathId id = 0; id < data_set_.GetPathCount(); ++id) {
      if (data_set_.GetInitialState(id).type == PathType::kFile) ids.push_back(id);
    }
    if (ids.size() > kMinFilesPerWorker)
      PrintDiagnostic(fmt::format("creating {} files", ids.size()));
    const bool is_direct = !ids.empty() && CanCreateDirectly(ids);
    hosts_.Synchronize();
    CreateFiles(GetPart(ids, hosts_.GetIndex(), hosts_.GetCount()), is_direct);
  }
  hosts_.Synchronize();
  if (data_set_.IsReadOnly() && hosts_.IsCoordinator()) CreateMarker();
}

void DataSetBuilder::Restore(std::span<const Operation> history) const {
  if (data_set_.GetMarkerPath().empty() || data_set_.IsReadOnly()) return;
  boost::unordered_flat_set<PathId> ids;
  for (const Operation& operation : history) {
    if (operation.kind == OperationKind::kWrite) ids.insert(operation.path);
  }
  const std::vector written_ids(ids.begin(), ids.end());
  CreateFiles(written_ids, !ids.empty() && CanCreateDirectly(written_ids));
  hosts_.Synchronize();
  if (hosts_.IsCoordinator()) CreateMarker();
}

void DataSetBuilder::CreateFiles(std::span<const PathId> ids, bool is_direct) const {
  if (ids.empty()) return;
  // Consecutive IDs tend to have the same directory, for which workers should not contend.
  const std::size_t worker_count = std::min(ids.size() / kMinFilesPerWorker + 1, max_worker_count_);
  RunWorkers(worker_count, [&](std::size_t index) {
    const std::span part = GetPart(ids, index, worker_count);
    is_direct ? CreateFilesDirectly(part) : CreateFilesThroughCluster(part);
  });
  if (!is_direct) return;
  // Otherwise the write-back would overlap the measurement, and the marker could outlive the data.
  const platform::UniqueDescriptor directory(open(share_directory_.c_str(), O_RDONLY));
  if (syncfs(*directory) != 0)
    ExitWithCreationError(share_directory_.native(), std::strerror(errno));
  if (configuration_) RefreshShare(*configuration_);
}

// The storage is case-sensitive: only the cluster finds an existing name in another letter case.
bool DataSetBuilder::CanCreateDirectly(std::span<const PathId> ids) const {
  if (share_directory_.empty()) return false;
  if (data_set_.HasFixedLetterCase() || !configuration_) return true;
  bool are_all_absent = true;
  boost::unordered_flat_set<std::string> root_names;
  RemoteWriter writer(configuration_.value());
  writer.Run(ids.size(), [&](std::size_t index) -> Task<> {
    const std::string path = data_set_.GetPath(ids[index]);
    const auto [name, is_new] = root_names.insert(path.substr(0, path.find('/')));
    if (is_new && !co_await writer.IsAbsent(*name)) are_all_absent = false;
  });
  return are_all_absent;
}

void DataSetBuilder::CreateFilesDirectly(std::span<const PathId> ids) const {
  // Inherits the share's permissions and, for root, its group, as the cluster's new files do.
  struct stat share_status;
  if (stat(share_directory_.c_str(), &share_status) != 0) {
    ExitWithCreationError(share_directory_.native(), std::strerror(errno));
  }
  umask(~share_status.st_mode & ACCESSPERMS);
  setfsgid(share_status.st_gid);
  AclWriter acl_writer(share_directory_);
  for (const PathId id : ids) {
    const std::filesystem::path path = share_directory_ / data_set_.GetPath(id);
    const PathState state = data_set_.GetInitialState(id);
    if (!WriteFile(path, state)) {
      std::error_code error;
      std::filesystem::create_directories(path.parent_path(), error);
      if (error) ExitWithCreationError(path.native(), error.message());
      if (!WriteFile(path, state)) ExitWithCreationError(path.native(), std::strerror(errno));
    }
    if (stores_acls_) acl_writer.StoreAcls(data_set_.GetPath(id));
  }
}

void DataSetBuilder::CreateFilesThroughCluster(std::span<const PathId> ids) const {
  RemoteWriter writer(configuration_.value());
  writer.Run(ids.size(), [&](std::size_t index) {
    return writer.CreateFile(data_set_.GetPath(ids[index]), data_set_.GetInitialState(ids[index]));
  });
}

std::string DataSetBuilder::GetMarkerPath(bool has_acls) const {
  return data_set_.GetMarkerPath() + (has_acls ? "-with-acls" : "");
}

bool DataSetBuilder::DeleteMarkers() const {
  if (!configuration_) {
    unlink((share_directory_ / GetMarkerPath(!stores_acls_)).c_str());
    return unlink((share_directory_ / GetMarkerPath(stores_acls_)).c_str()) == 0;
  }
  bool is_deleted = false;
  RemoteWriter writer(configuration_.value());
  writer.Run(1, [&](std::size_t) -> Task<> {
    co_await writer.DeleteFile(GetMarkerPath(!stores_acls_));
    is_deleted = co_await writer.DeleteFile(GetMarkerPath(stores_acls_));
  });
  return is_deleted;
}

void DataSetBuilder::CreateMarker() const {
  if (!configuration_) {
    const std::filesystem::path path = share_directory_ / GetMarkerPath(stores_acls_);
    if (!WriteFile(path, {})) ExitWithCreationError(path.native(), std::strerror(errno));
    return;
  }
  RemoteWriter writer(configuration_.value());
  writer.Run(1, [&](std::size_t) { return writer.CreateFile(GetMarkerPath(stores_acls_), {}); });
}

}  // namespace godwit::bench
