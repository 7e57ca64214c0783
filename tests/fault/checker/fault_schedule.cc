#include "fault/checker/fault_schedule.h"

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include <boost/json.hpp>
#include <fmt/format.h>

namespace godwit::fault {
namespace {

// An eviction that was decided as a fault ended takes effect within one lease.
constexpr Duration kReactionTime = 3500ms;

std::set<NodeId> ParseNodeIds(const boost::json::value& value) {
  std::set<NodeId> ids;
  for (const auto& id : value.as_array()) ids.insert(NodeId{id.to_number<uint16_t>()});
  return ids;
}

Fault ParseFault(const std::string& line) {
  const boost::json::object fields = boost::json::parse(line).as_object();
  Fault fault{.start_time = Time::max(), .end_time = Time::min()};
  for (const auto& [key, value] : fields) {
    if (key == "start_ns") {
      fault.start_time = Time(Duration(value.as_int64()));
    } else if (key == "end_ns") {
      fault.end_time = Time(Duration(value.as_int64()));
    } else if (key == "stop_ns") {
      fault.stop_time = Time(Duration(value.as_int64()));
    } else if (key == "nodes") {
      fault.nodes = ParseNodeIds(value);
    } else if (key == "smb_nodes") {
      fault.smb_nodes = ParseNodeIds(value);
    } else if (key == "storage_nodes") {
      fault.storage_nodes = ParseNodeIds(value);
    } else if (key == "clients") {
      for (const auto& name : value.as_array()) fault.clients.emplace(name.as_string());
    } else if (key == "delayed_clients") {
      for (const auto& name : value.as_array()) fault.delayed_clients.emplace(name.as_string());
    } else if (key == "evicted_nodes") {
      fault.evicted_nodes = ParseNodeIds(value);
    } else if (key == "addresses") {
      fault.addresses = boost::json::value_to<std::set<std::size_t>>(value);
    } else if (key == "extends_deadlines") {
      fault.extends_deadlines = value.as_bool();
    } else if (key == "causes_storage_errors") {
      fault.causes_storage_errors = value.as_bool();
    } else if (key == "unmounts_share") {
      fault.unmounts_share = value.as_bool();
    } else if (key == "is_recovery") {
      fault.is_recovery = value.as_bool();
    } else if (key == "is_move") {
      fault.is_move = value.as_bool();
    } else if (key == "destination") {
      fault.destination = NodeId{value.to_number<uint16_t>()};
    } else if (key != "name") {
      throw std::invalid_argument(fmt::format("unknown key {:?}", std::string(key)));
    }
  }
  if (fault.start_time > fault.end_time) throw std::invalid_argument("expected start_ns <= end_ns");
  return fault;
}

}  // namespace

bool Fault::AffectsInterval(Time start, Time end) const {
  return start_time <= end && start <= end_time + kReactionTime;
}

bool Fault::AffectsStorage(const Operation& connection, NodeId node) const {
  if (storage_nodes.empty()) return true;
  if (!connection.can_move) return storage_nodes.contains(node);
  if (connection.protocol == Protocol::kSmb) return AffectsAddress(connection);
  return !connection.IsSuccessful() || storage_nodes.contains(node);
}

bool Fault::AffectsAddress(const Operation& connection) const {
  return !addresses || addresses->contains(connection.address_index);
}

Result<FaultSchedule, std::string> ReadFaultSchedule(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return Fail(fmt::format("cannot read {:?}", path.string()));
  FaultSchedule faults;
  std::string line;
  for (int line_number = 1; std::getline(file, line); ++line_number) {
    if (line.find_first_not_of(" \r") == std::string::npos) continue;
    try {
      faults.push_back(ParseFault(line));
    } catch (const std::exception& error) {
      return Fail(fmt::format("{:?}, line {}: {}", path.string(), line_number, error.what()));
    }
  }
  std::ranges::sort(faults, {}, &Fault::start_time);
  return faults;
}

bool MayHaveNodeFailure(const FaultSchedule& faults, Time start, Time end) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return !fault.nodes.empty() && fault.AffectsInterval(start, end);
  });
}

bool MayHaveStorageError(const FaultSchedule& faults, const Operation& connection, NodeId node,
                         Time start, Time end) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.causes_storage_errors && fault.AffectsInterval(start, end) &&
           fault.AffectsStorage(connection, node);
  });
}

Time GetUnlinkDeadline(const FaultSchedule& faults, Time failure_time) {
  Time deadline = failure_time;
  for (const Fault& fault : faults) {
    if (!fault.IsInjected()) continue;
    // Any fault can delay the repetition, but only a storage error can make it necessary.
    if ((fault.causes_storage_errors || deadline > failure_time) && fault.start_time <= deadline) {
      deadline = std::max(deadline, fault.end_time + kReactionTime);
    }
  }
  return deadline;
}

Time GetDeadline(const FaultSchedule& faults, Time start_time, const std::string& process_name) {
  Time deadline = start_time + kReleaseTimeout;
  for (const Fault& fault : faults) {
    const bool is_delayed = fault.extends_deadlines || fault.delayed_clients.contains(process_name);
    if (is_delayed && fault.start_time < deadline) {
      deadline = std::max(deadline, fault.end_time + kReleaseTimeout);
    }
  }
  return deadline;
}

}  // namespace godwit::fault
