#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "apps/godwit/remote_path.h"

namespace godwit::cli {
namespace {

using proto::DfsRequest;

struct DfsAddArguments {
  std::string path;
  std::vector<std::string> targets;
};

proto::AdminRequest MakeRequest(DfsRequest::Action action, const RemotePath& path) {
  proto::AdminRequest request;
  request.mutable_dfs()->set_action(action);
  request.mutable_dfs()->set_share(path.share);
  request.mutable_dfs()->mutable_link()->set_path(path.path);
  return request;
}

CommandTask AddLink(Context& context, const DfsAddArguments& arguments) {
  proto::AdminRequest request = MakeRequest(DfsRequest::ADD, RemotePath::Parse(arguments.path));
  request.mutable_dfs()->mutable_link()->mutable_targets()->Assign(arguments.targets.begin(),
                                                                   arguments.targets.end());
  return SendChange(context, std::move(request));
}

CommandTask RemoveLink(Context& context, const std::string& path) {
  return SendChange(context, MakeRequest(DfsRequest::REMOVE, RemotePath::Parse(path)));
}

CommandTask ListLinks(Context& context, const std::optional<std::string>& path) {
  std::vector<RemotePath> roots;
  if (path) {
    roots.push_back(RemotePath::Parse(*path));
  } else {
    const auto shares = co_await FetchShares(context);
    if (!shares) co_return Fail(shares.error());
    for (const proto::ShareEntry& share : shares->share_list().shares()) {
      if (share.is_dfs_root()) roots.push_back({share.name()});
    }
  }
  boost::json::array links;
  Table table = {{"LINK", "TARGETS"}};
  for (const RemotePath& root : roots) {
    const auto response =
        co_await context.session.SendAdminRequest(MakeRequest(DfsRequest::LIST, root));
    if (!response) co_return Fail(response.error());
    for (const proto::DfsLinkEntry& link : response->dfs_list().links()) {
      std::vector<std::string> targets;
      for (const std::string& target : link.targets()) targets.push_back("\\" + target);
      links.push_back({{"share", root.share},
                       {"path", link.path()},
                       {"targets", boost::json::array(targets.begin(), targets.end())}});
      table.push_back({root.share + "/" + link.path(), fmt::to_string(fmt::join(targets, ","))});
    }
  }
  context.is_json ? PrintJson(links) : PrintTable(std::move(table));
  co_return {};
}

}  // namespace

void AddDfsCommands(Command root) {
  Command dfs =
      root.AddCommand("dfs", "Administer the links that refer SMB clients to other shares");
  Command add = dfs.AddCommand("add", "Add a link, and make its share a DFS root",
                               R"(godwit dfs add company/archive '\\old-server\archive')");
  DfsAddArguments& arguments = add.SetAction(AddLink);
  add.AddRequired("SHARE/PATH", arguments.path, "The link");
  add.AddRequired("TARGET", arguments.targets,
                  R"(\\SERVER\SHARE[\PATH]; clients try several in order)");

  Command list = dfs.AddCommand("list", "List the links", "godwit dfs list --json");
  list.AddOption("SHARE[/PATH]", list.SetAction(ListLinks), "Only those below this directory");

  Command remove = dfs.AddCommand("remove", "Remove a link; its targets remain",
                                  "godwit dfs remove company/archive");
  remove.AddRequired("SHARE/PATH", remove.SetAction(RemoveLink), "The link");
}

}  // namespace godwit::cli
