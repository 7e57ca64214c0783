#include "apps/godwit/process_tree.h"

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <vector>

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/parse_integer.h"

namespace godwit::cli {
namespace {

std::optional<pid_t> ReadParentId(const std::filesystem::path& process_directory) {
  // The format is "PID (NAME) STATE PARENT ...", and NAME can contain any other character.
  std::string text;
  std::getline(std::ifstream(process_directory / "stat"), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  pid_t parent = 0;
  if (fields >> state >> parent) return parent;
  return std::nullopt;
}

std::vector<pid_t> ListDescendants() {
  std::multimap<pid_t, pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error); !error && entry != end(entry);
       entry.increment(error)) {
    const auto pid = ParseInteger<unsigned>(entry->path().filename().string());
    if (!pid) continue;
    if (const auto parent = ReadParentId(entry->path())) children.emplace(*parent, *pid);
  }
  std::vector<pid_t> tree = {getpid()};
  for (std::size_t index = 0; index < tree.size(); ++index) {
    while (const auto child = children.extract(tree[index])) tree.push_back(child.mapped());
  }
  std::erase(tree, getpid());
  return tree;
}

}  // namespace

void AdoptOrphans() { prctl(PR_SET_CHILD_SUBREAPER, 1); }

void SignalDescendants(int signal_number, std::optional<pid_t> excluded_group) {
  // A process with one of these signals pending starts no other, so the passes end.
  const bool is_final = signal_number == SIGKILL || signal_number == SIGSTOP;
  std::set<pid_t> visited_ids;
  bool has_sent_signal = false;
  do {
    has_sent_signal = false;
    for (const pid_t pid : ListDescendants()) {
      if (!visited_ids.insert(pid).second || getpgid(pid) == excluded_group) continue;
      has_sent_signal |= kill(pid, signal_number) == 0;
    }
  } while (is_final && has_sent_signal);
}

void KillDescendants() {
  do {
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    SignalDescendants(SIGKILL);
  } while (waitpid(-1, nullptr, 0) > 0 || errno == EINTR);
}

}  // namespace godwit::cli
