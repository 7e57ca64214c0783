#include "apps/godwit/process_tree.h"

#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <ranges>
#include <sstream>
#include <thread>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/parse_integer.h"

namespace godwit::cli {
namespace {

// Bounds the delay that busy parents add to a stop.
constexpr std::chrono::milliseconds kParentStopTimeout{100};

struct ProcessStatus {
  char state = 0;
  pid_t parent_directory_id = 0;
};

// Directory IDs are the names in /proc, which can belong to an outer PID namespace.
struct Descendant {
  pid_t id = 0;
  pid_t directory_id = 0;
  std::optional<pid_t> parent_directory_id;  // Unless the parent is this process.
};

ProcessStatus ReadStatus(pid_t directory_id) {
  // The format is "PID (NAME) STATE PARENT ...", and NAME can contain any other character.
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", directory_id)), text, '\0');
  ProcessStatus status;
  std::istringstream(text.substr(text.rfind(')') + 1)) >> status.state >>
      status.parent_directory_id;
  return status;
}

// Returns the process's ID in each PID namespace, from that of /proc to its own.
std::vector<pid_t> ReadNamespaceIds(const std::string& directory_name) {
  constexpr std::string_view kLabel = "NSpid:";
  std::ifstream file(fmt::format("/proc/{}/status", directory_name));
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(kLabel)) continue;
    std::istringstream fields(line.substr(kLabel.size()));
    return {std::istream_iterator<pid_t>(fields), std::istream_iterator<pid_t>()};
  }
  return {};
}

// Each parent precedes its children.
std::vector<Descendant> ListDescendants() {
  const std::vector<pid_t> own_ids = ReadNamespaceIds("self");
  if (own_ids.empty()) return {};
  std::multimap<pid_t, pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error); !error && entry != end(entry);
       entry.increment(error)) {
    if (const auto id = ParseInteger<unsigned>(entry->path().filename().string()))
      children.emplace(ReadStatus(static_cast<pid_t>(*id)).parent_directory_id, *id);
  }
  std::vector<Descendant> descendants;
  std::vector<pid_t> tree = {own_ids.front()};
  for (std::size_t index = 0; index < tree.size(); ++index) {
    while (const auto child = children.extract(tree[index])) {
      tree.push_back(child.mapped());
      const std::vector<pid_t> ids = ReadNamespaceIds(std::to_string(child.mapped()));
      if (ids.size() < own_ids.size()) continue;
      descendants.push_back({ids[own_ids.size() - 1], child.mapped(),
                             index > 0 ? std::optional(child.key()) : std::nullopt});
    }
  }
  return descendants;
}

// Repeats its pass while `visit` returns true for a descendant that no earlier pass has seen.
template <typename Visitor>
void VisitDescendants(std::optional<pid_t> excluded_group, Visitor visit) {
  std::set<pid_t> visited_ids;
  for (bool needs_pass = true; std::exchange(needs_pass, false);) {
    for (const Descendant& descendant : ListDescendants()) {
      if (visited_ids.insert(descendant.id).second && getpgid(descendant.id) != excluded_group)
        needs_pass |= visit(descendant);
    }
  }
}

}  // namespace

void AdoptOrphans() { prctl(PR_SET_CHILD_SUBREAPER, 1); }

// A process with SIGKILL or SIGSTOP pending starts no other, so the passes end.
void SignalDescendants(int signal_number, std::optional<pid_t> excluded_group) {
  VisitDescendants(excluded_group, [&](const Descendant& descendant) {
    return kill(descendant.id, signal_number) == 0 && signal_number == SIGKILL;
  });
}

std::set<pid_t> StopDescendants(std::optional<pid_t> group) {
  // The leader is first, because listing the others takes milliseconds. That listing precedes their
  // stop: a process that the signal reaches in setsid() stops outside the group.
  if (group) kill(*group, SIGSTOP);
  std::set<pid_t> already_stopped_ids;
  for (const Descendant& descendant : ListDescendants()) {
    if (ReadStatus(descendant.directory_id).state == 'T' && descendant.id != group &&
        getpgid(descendant.id) != group) {
      already_stopped_ids.insert(descendant.id);
    }
  }
  if (group) killpg(*group, SIGSTOP);
  std::chrono::microseconds wait_time{0};
  VisitDescendants(group, [&](const Descendant& descendant) {
    constexpr std::chrono::microseconds kPollInterval{200};
    while (descendant.parent_directory_id && wait_time < kParentStopTimeout &&
           ReadStatus(*descendant.parent_directory_id).state == 'R') {
      std::this_thread::sleep_for(kPollInterval);
      wait_time += kPollInterval;
    }
    // An ancestor can have continued it before its own stop.
    if (already_stopped_ids.contains(descendant.id) &&
        ReadStatus(descendant.directory_id).state == 'T')
      return false;
    already_stopped_ids.erase(descendant.id);
    return kill(descendant.id, SIGSTOP) == 0;
  });
  return already_stopped_ids;
}

void ContinueDescendants(const std::set<pid_t>& excluded_ids) {
  for (const Descendant& descendant : ListDescendants() | std::views::reverse) {
    if (!excluded_ids.contains(descendant.id)) kill(descendant.id, SIGCONT);
  }
}

void KillDescendants() {
  do {
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    SignalDescendants(SIGKILL);
  } while (waitpid(-1, nullptr, 0) > 0 || errno == EINTR);
}

}  // namespace godwit::cli
