#include "membership/death_history.h"

#include <algorithm>
#include <sstream>

#include "membership/incarnation_file.h"

namespace godwit::membership {
namespace {

using cluster_log::LogErrorCode;

// Each line of these files is the name of a lease file. They are separate, so that a torn write
// cannot list a running incarnation as dead.
constexpr char kDeadFileName[] = "dead-incarnations";
constexpr char kAdmittedFileName[] = "admitted-incarnation";
constexpr std::size_t kMaxLineCount = 4096;

using Lines = std::vector<std::string>;

LogResult<Lines> ReadLines(const Directory& directory, const std::string& name) {
  const auto content = directory.ReadFile(name);
  if (!content && content.error().code != LogErrorCode::kMissing) return Fail(content.error());
  Lines lines;
  std::istringstream stream(content.value_or(""));
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

LogResult<> WriteLines(const Directory& directory, const std::string& name, const Lines& lines) {
  const std::string content = fmt::format("{}\n", fmt::join(lines, "\n"));
  const auto file = directory.HasFile(name).and_then([&](bool exists) {
    return exists ? directory.OpenFile(name, OpenMode::kWrite) : directory.CreateEmptyFile(name);
  });
  if (!file) return Fail(file.error());
  FileSystem& file_system = directory.GetFileSystem();
  const auto written = file_system.WriteFile(**file, 0, content).and_then([&] {
    return file_system.TruncateFile(**file, content.size());
  });
  return directory.AddContext(written, "write", name);
}

LogResult<> AddDeath(const Directory& directory, Member member) {
  auto lines = ReadLines(directory, kDeadFileName);
  if (!lines) return Fail(lines.error());
  if (std::ranges::count(*lines, GetIncarnationFileName(member)) > 0) return {};
  if (lines->size() >= kMaxLineCount) lines->erase(lines->begin());
  lines->push_back(GetIncarnationFileName(member));
  return WriteLines(directory, kDeadFileName, *lines);
}

}  // namespace

Task<> DeathHistory::RepublishDeaths() {
  return RunJob([this](const Directory& directory) -> LogResult<> {
    const auto dead_names = ReadLines(directory, kDeadFileName);
    const auto admitted_names = ReadLines(directory, kAdmittedFileName);
    if (!dead_names || !admitted_names)
      return Fail((dead_names ? admitted_names : dead_names).error());
    if (admitted_names->empty() || std::ranges::count(*dead_names, admitted_names->front()) == 0)
      return {};
    return Directory::Open(directory.GetFileSystem(), options_.cluster_directory,
                           cluster_log::kIncarnationDirectory)
        .and_then([&](const Directory& shared) { return PublishDeaths(shared, *dead_names); });
  });
}

// A view lists a node ID only once, so the previously admitted incarnation was declared dead. That
// does not follow if it was admitted by another log, whose files this cluster directory lacks.
Task<> DeathHistory::RecordAdmission(std::vector<Member> predecessors) {
  was_admitted_ = true;
  co_await RunJob([&](const Directory& directory) -> LogResult<> {
    const auto admitted_names = ReadLines(directory, kAdmittedFileName);
    if (!admitted_names) return Fail(admitted_names.error());
    for (const Member predecessor : predecessors) {
      if (std::ranges::count(*admitted_names, GetIncarnationFileName(predecessor)) == 0) continue;
      if (auto added = AddDeath(directory, predecessor); !added) return added;
    }
    return WriteLines(directory, kAdmittedFileName, {GetIncarnationFileName(node_.self)});
  });
}

Task<> DeathHistory::RecordOwnDeath() {
  if (!was_admitted_) co_return;
  co_await RunJob([this](const Directory& directory) { return AddDeath(directory, node_.self); });
}

Task<> DeathHistory::RunJob(Function<LogResult<>(const Directory&)> job) {
  if (!options_.state_directory) co_return;
  const auto result = co_await storage_.Run([&](FileSystem& file_system) -> LogResult<> {
    const auto directory = Directory::Open(file_system, *options_.state_directory, ".");
    if (directory) return job(*directory);
    // At a node's first start, the replica may not have created it yet.
    if (directory.error().code == LogErrorCode::kMissing) return {};
    return Fail(directory.error());
  });
  if (!result) environment_.logger.warn("{}", result.error().message);
}

}  // namespace godwit::membership
