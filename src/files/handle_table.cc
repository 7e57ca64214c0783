#include "files/handle_table.h"

#include <algorithm>

#include "files/share_roots.h"

namespace godwit::files {

HandleTable::Call::Call(HandleTable& table, Handle& handle, Kind kind)
    : table_(table), handle_(handle), kind_(kind) {
  ++handle_.call_count;
  if (kind_ == Kind::kIo) ++handle_.io_count;
}

HandleTable::Call::~Call() {
  const bool is_last_call = --handle_.call_count == 0;
  const bool is_last_io = kind_ == Kind::kIo && --handle_.io_count == 0;
  if ((is_last_call && handle_.is_closing) || (is_last_io && handle_.is_unlocking)) {
    table_.NotifyProgress();
  }
}

Handle& HandleTable::AddHandle(const Tree& tree, const Location& location,
                               records::HandleClaim& claim) {
  const std::string_view path = std::string_view(location.path).substr(tree.root->path.size());
  Handle& handle = AddHandle(tree, path, claim);
  handle.identity = GetIdentity(*location.metadata);
  handle.is_directory = IsDirectory(*location.metadata);
  handle.is_special_file = !handle.is_directory && location.metadata->type != FileType::kRegular;
  return handle;
}

Handle& HandleTable::AddHandle(const Tree& tree, std::string_view path,
                               records::HandleClaim& claim) {
  auto handle = std::make_unique<Handle>();
  handle->tree = &tree;
  handle->claim = &claim;
  handle->opened_path = std::make_unique<char[]>(path.size() + 1);
  std::ranges::copy(path, handle->opened_path.get());
  handles_.push_back(*handle.release());
  return handles_.back();
}

std::unique_ptr<Handle> HandleTable::ExtractHandle(Handle& handle) {
  if (next_searched_ == handles_.iterator_to(handle)) ++next_searched_;
  handles_.erase(handles_.iterator_to(handle));
  return std::unique_ptr<Handle>(&handle);
}

Task<bool> HandleTable::SearchHandles(std::string_view directory) {
  std::string path;  // Unlike GetCandidatePaths, allocates once for all handles.
  const auto is_below = [&](const Handle& handle) {
    if (handle.is_opening) return false;
    const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
    if (link == nullptr || link->names.empty()) {
      return IsBelow(path.assign(handle.tree->root->path).append(handle.opened_path.get()),
                     directory);
    }
    return std::ranges::any_of(
        link->names, [&](const locking::LinkName& name) { return IsBelow(name.path, directory); });
  };
  next_searched_ = handles_.begin();
  const std::size_t handle_count = handles_.size();  // Later handles would keep it from ending.
  for (std::size_t index = 1; index <= handle_count && next_searched_ != handles_.end(); ++index) {
    if (is_below(*next_searched_++)) co_return true;
    if (index % kSearchSliceSize == 0) co_await SleepFor(scheduler_, {});
  }
  co_return false;
}

std::vector<std::string> GetCandidatePaths(const Handle& handle, const locking::LinkState* link) {
  if (link == nullptr || link->names.empty()) {
    return {handle.tree->root->path + handle.opened_path.get()};
  }
  std::vector<std::string> paths(link->names.size());
  std::ranges::transform(link->names, paths.begin(), &locking::LinkName::path);
  return paths;
}

}  // namespace godwit::files
