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

struct IdMapSetArguments {
  std::string sid;
  std::uint32_t id = 0;
  bool is_group = false;
};

struct RangeArguments {
  std::string domain_sid;
  std::uint32_t first_id = 0;
  std::uint32_t last_id = 0;
  std::uint32_t first_relative_id = 0;
};

boost::json::value BuildJsonMapping(const proto::IdMapEntry& mapping) {
  if (mapping.has_gid()) return {{"sid", mapping.sid()}, {"gid", mapping.gid()}};
  return {{"sid", mapping.sid()}, {"uid", mapping.uid()}};
}

CommandTask GetMapping(Context& context, const GetArguments& arguments) {
  AdminRequest request;
  request.mutable_id_map_get()->set_sid(arguments.sid);
  request.mutable_id_map_get()->set_allocate(arguments.should_allocate);
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  const proto::IdMapEntry& mapping = response->id_map_get();
  const std::uint32_t id = mapping.has_gid() ? mapping.gid() : mapping.uid();
  context.is_json ? PrintJson(BuildJsonMapping(mapping)) : fmt::print("{}\n", id);
  co_return {};
}

CommandTask SetMapping(Context& context, const IdMapSetArguments& arguments) {
  AdminRequest request;
  proto::IdMapEntry& mapping = *request.mutable_id_map_set();
  mapping.set_sid(arguments.sid);
  arguments.is_group ? mapping.set_gid(arguments.id) : mapping.set_uid(arguments.id);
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
  Table table = {{"SID", "UID", "GID"}};
  for (const proto::IdMapEntry& mapping : listing->id_map_list().mappings()) {
    mappings.push_back(BuildJsonMapping(mapping));
    table.push_back({mapping.sid(), mapping.has_gid() ? "" : fmt::to_string(mapping.uid()),
                     mapping.has_gid() ? fmt::to_string(mapping.gid()) : ""});
  }
  context.is_json ? PrintJson(mappings) : PrintTable(std::move(table));
  co_return {};
}

CommandTask AddRange(Context& context, const RangeArguments& arguments) {
  AdminRequest request;
  proto::IdRange& range = *request.mutable_id_range_add();
  range.set_domain_sid(arguments.domain_sid);
  range.set_first_id(arguments.first_id);
  range.set_last_id(arguments.last_id);
  range.set_first_relative_id(arguments.first_relative_id);
  return SendChange(context, std::move(request));
}

CommandTask RemoveRange(Context& context, const std::uint32_t& first_id) {
  AdminRequest request;
  request.mutable_id_range_remove()->set_first_id(first_id);
  return SendChange(context, std::move(request));
}

CommandTask ListRanges(Context& context) {
  AdminRequest request;
  request.mutable_id_map_list();
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  boost::json::array ranges;
  Table table = {{"DOMAIN SID", "FIRST ID", "LAST ID", "FIRST RID"}};
  for (const proto::IdRange& range : response->id_map_list().ranges()) {
    ranges.push_back({{"domain_sid", range.domain_sid()},
                      {"first_id", range.first_id()},
                      {"last_id", range.last_id()},
                      {"first_relative_id", range.first_relative_id()}});
    table.push_back({range.domain_sid(), fmt::to_string(range.first_id()),
                     fmt::to_string(range.last_id()), fmt::to_string(range.first_relative_id())});
  }
  context.is_json ? PrintJson(ranges) : PrintTable(std::move(table));
  co_return {};
}

void AddRangeCommands(Command id_map) {
  Command range =
      id_map.AddCommand("range", "Administer the ranges that map a domain's SIDs by their RIDs");
  Command add = range.AddCommand("add", "Add a range; SIDs that are already mapped keep their IDs",
                                 "godwit idmap range add S-1-5-21-7-8-9 100000 999999");
  RangeArguments& arguments = add.SetAction(AddRange);
  add.AddRequired("DOMAIN_SID", arguments.domain_sid, "The domain's SIDs without their RID");
  add.AddRequired("FIRST_ID", arguments.first_id, "The UID or GID of the first RID");
  add.AddRequired("LAST_ID", arguments.last_id, "The highest UID or GID");
  add.AddOption("--first-rid RID", arguments.first_relative_id, "The first RID (default: 0)");

  range.AddCommand("list", "List the ranges", "godwit idmap range list").SetAction(ListRanges);
  Command remove = range.AddCommand("remove", "Remove a range; the mappings that it gave remain",
                                    "godwit idmap range remove 100000");
  remove.AddRequired("FIRST_ID", remove.SetAction(RemoveRange), "Selects the range");
}

}  // namespace

void AddIdMapCommands(Command root) {
  Command id_map = root.AddCommand("idmap", "Administer the mapping of SIDs to UIDs and GIDs");

  Command get = id_map.AddCommand("get", "Print the UID or GID of a SID",
                                  "godwit idmap get S-1-5-21-7-8-9-1104 --allocate");
  GetArguments& get_arguments = get.SetAction(GetMapping);
  get.AddRequired("SID", get_arguments.sid, "The security identifier");
  get.AddFlag("--allocate", get_arguments.should_allocate,
              "Give an unmapped SID the next free UID");

  Command set = id_map.AddCommand("set", "Map a SID to an ID; existing files keep their owner",
                                  "godwit idmap set S-1-5-21-7-8-9-1104 1001");
  IdMapSetArguments& set_arguments = set.SetAction(SetMapping);
  set.AddRequired("SID", set_arguments.sid, "The security identifier");
  set.AddRequired("ID", set_arguments.id, "A UID or GID that no other SID has");
  set.AddFlag("--group", set_arguments.is_group, "The SID is a group's, and ID is a GID");

  id_map.AddCommand("list", "List the mappings", "godwit idmap list --json")
      .SetAction(ListMappings);
  AddIdMapImportCommand(id_map);
  AddRangeCommands(id_map);
}

}  // namespace godwit::cli
