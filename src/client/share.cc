#include "client/share.h"

#include <algorithm>
#include <iterator>

namespace godwit::client {

Task<Result<File, Error>> Share::Open(std::string path, OpenOptions options) const {
  proto::Request request;
  proto::OpenRequest& open = *request.mutable_open();
  open.set_tree_id(tree_id_);
  open.set_path(std::move(path));
  open.set_access(options.access);
  open.set_share_access(options.share_access);
  open.set_disposition(options.disposition);
  open.set_kind(options.kind);
  open.set_delete_on_close(options.delete_on_close);
  open.set_write_through(options.write_through);
  open.set_fencing_tokens(options.fencing_tokens);
  open.set_temporary(options.temporary);
  Call call(*session_, std::move(request));
  proto::Response response = co_await call;
  co_return CheckResponse(response).map(
      [&] { return File(*session_, call.GetEpoch(), std::move(*response.mutable_open())); });
}

Task<Result<proto::FileInfo, Error>> Share::Stat(std::string path) const {
  proto::Request request;
  request.mutable_stat()->set_tree_id(tree_id_);
  request.mutable_stat()->set_path(std::move(path));
  const proto::Response response = co_await Call(*session_, std::move(request));
  co_return CheckResponse(response).map([&] { return response.stat(); });
}

Task<Result<std::vector<proto::ListResponse::Entry>, Error>> Share::ListDirectory(
    std::string path) const {
  proto::Request request;
  request.mutable_list()->set_tree_id(tree_id_);
  request.mutable_list()->set_path(std::move(path));
  std::vector<proto::ListResponse::Entry> entries;
  do {
    proto::Response response = co_await Call(*session_, request);
    if (const auto result = CheckResponse(response); !result) co_return Fail(result.error());
    std::ranges::move(*response.mutable_list()->mutable_entries(), std::back_inserter(entries));
    request.mutable_list()->set_cursor(response.list().next_cursor());
  } while (!request.list().cursor().empty());
  co_return entries;
}

Task<Result<void, Error>> Share::MakeDirectory(std::string path) const {
  proto::Request request;
  request.mutable_make_directory()->set_tree_id(tree_id_);
  request.mutable_make_directory()->set_path(std::move(path));
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> Share::Rename(std::string path, std::string new_path,
                                        bool should_replace) const {
  proto::Request request;
  request.mutable_rename()->set_tree_id(tree_id_);
  request.mutable_rename()->set_path(std::move(path));
  request.mutable_rename()->set_new_path(std::move(new_path));
  request.mutable_rename()->set_replace(should_replace);
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> Share::MakeHardLink(std::string path, std::string new_path) const {
  proto::Request request;
  request.mutable_hard_link()->set_tree_id(tree_id_);
  request.mutable_hard_link()->set_path(std::move(path));
  request.mutable_hard_link()->set_new_path(std::move(new_path));
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> Share::Remove(std::string path) const {
  proto::Request request;
  request.mutable_remove()->set_tree_id(tree_id_);
  request.mutable_remove()->set_path(std::move(path));
  return SendRequest(std::move(request));
}

Task<Result<proto::Acl, Error>> Share::GetAcl(std::string path) const {
  proto::Request request;
  request.mutable_get_acl()->set_tree_id(tree_id_);
  request.mutable_get_acl()->set_path(std::move(path));
  const proto::Response response = co_await Call(*session_, std::move(request));
  co_return CheckResponse(response).map([&] { return response.acl(); });
}

Task<Result<proto::MoveCounts, Error>> Share::CountMoves(std::string path) const {
  proto::Request request;
  request.mutable_get_acl()->set_tree_id(tree_id_);
  request.mutable_get_acl()->set_path(std::move(path));
  request.mutable_get_acl()->set_counts_moves(true);
  const proto::Response response = co_await Call(*session_, std::move(request));
  co_return CheckResponse(response).map([&] { return response.acl().move_counts(); });
}

Task<Result<void, Error>> Share::SetAcl(std::string path, proto::SetAclRequest changes) const {
  changes.set_tree_id(tree_id_);
  changes.set_path(std::move(path));
  proto::Request request;
  *request.mutable_set_acl() = std::move(changes);
  return SendRequest(std::move(request));
}

Task<Result<void, Error>> Share::SendRequest(proto::Request request) const {
  co_return CheckResponse(co_await Call(*session_, std::move(request)));
}

}  // namespace godwit::client
