#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;

struct GetArguments {
  std::string sid;
  bool should_allocate = false;
};

struct SetArguments {
  std::string sid;
  std::uint32_t uid = 0;
};

boost::json::value BuildJsonMapping(const proto::IdMapEntry& mapping) {
  return {{"sid", mapping.sid()}, {"uid", mapping.uid()}};
}

CommandTask GetMapping(Context& context, const GetArguments& arguments) {
  AdminRequest request;
  request.mutable_id_map_get()->set_sid(arguments.sid);
  request.mutable_id_map_get()->set_allocate(arguments.should_allocate);
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  const proto::IdMapEntry& mapping = response->id_map_get();
  context.is_json ? PrintJson(BuildJsonMapping(mapping)) : fmt::print("{}\n", mapping.uid());
  co_return {};
}

CommandTask SetMapping(Context& context, const SetArguments& arguments) {
  AdminRequest request;
  request.mutable_id_map_set()->set_sid(arguments.sid);
  request.mutable_id_map_set()->set_uid(arguments.uid);
  return SendChange(context, std::move(request));
}

CommandTask ListMappings(Context& context) {
  AdminRequest first_request;
  first_request.mutable_id_map_list();
  const auto listing = co_await FetchAllPages(
      context, first_request, [](AdminRequest& request, const proto::AdminResponse& response) {
        const auto& page = response.id_map_list();
        if (!page.has_more()) return false;
        request.mutable_id_map_list()->set_start_after(page.mappings().rbegin()->sid());
        return true;
      });
  if (!listing) co_return Fail(listing.error());
  boost::json::array mappings;
  Table table = {{"SID", "UID"}};
  for (const proto::IdMapEntry& mapping : listing->id_map_list().mappings()) {
    mappings.push_back(BuildJsonMapping(mapping));
    table.push_back({mapping.sid(), fmt::to_string(mapping.uid())});
  }
  context.is_json ? PrintJson(mappings) : PrintTable(std::move(table));
  co_return {};
}

}  // namespace

void AddIdMapCommands(Command root) {
  Command id_map = root.AddCommand("idmap", "Administer the mapping of SIDs to UIDs");

  Command get = id_map.AddCommand("get", "Print the UID of a SID",
                                  "godwit idmap get S-1-5-21-7-8-9-1104 --allocate");
  GetArguments& get_arguments = get.SetAction(GetMapping);
  get.AddRequired("SID", get_arguments.sid, "The security identifier");
  get.AddFlag("--allocate", get_arguments.should_allocate,
              "Give an unmapped SID the next free UID");

  Command set = id_map.AddCommand("set", "Map a SID to a UID; existing files keep their owner",
                                  "godwit idmap set S-1-5-21-7-8-9-1104 1001");
  SetArguments& set_arguments = set.SetAction(SetMapping);
  set.AddRequired("SID", set_arguments.sid, "The security identifier");
  set.AddRequired("UID", set_arguments.uid, "A UID that no other SID has");

  id_map.AddCommand("list", "List the mappings", "godwit idmap list --json")
      .SetAction(ListMappings);
}

}  // namespace godwit::cli
