#include "inspection/doctor.h"

#include <algorithm>

#include "membership/coherence_proof.h"

namespace godwit::inspection {
namespace {

using cluster_log::Directory;
using cluster_log::LogResult;
using ValueMap = google::protobuf::Map<std::string, std::string>;

constexpr Duration kMaxClockOffset = 1s;
constexpr Duration kVolumeProbeTimeout = 20s;
// A member starts on no further root of a batch after this time.
constexpr Duration kBatchTime = kResponseTimeout / 3;
constexpr char kMinRootKey[] = "!";
constexpr char kMountRemedy[] =
    "mount the same storage at the same path on every node, with the options of docs/storage.md";

files::TreeOptions GetRootTreeOptions(const identity::VolumeRoot& root) {
  return {.root_path = root.path, .file_system_id = root.file_system_id, .volume = root.volume};
}

std::string GetRootName(const identity::VolumeRoot& root) {
  return root.IsNested() ? fmt::format("nested volume {:?}", root.path)
                         : fmt::format("share {:?}", root.share_name);
}

// A node whose value differs from the most common one.
struct Mismatch {
  std::string name;
  NodeId node{};
  std::string comparison;  // "is X, but Y on node N"
};

std::vector<Mismatch> FindMismatches(const Poll::Responses& responses,
                                     const ValueMap& (proto::NodeDiagnosis::*get_values)() const) {
  std::map<std::string, std::map<std::string, std::vector<NodeId>>> nodes_by_name_and_value;
  for (const auto& [node, response] : responses) {
    for (const auto& [name, value] : (response.diagnosis().*get_values)()) {
      nodes_by_name_and_value[name][value].push_back(node);
    }
  }
  std::vector<Mismatch> mismatches;
  for (auto& [name, groups] : nodes_by_name_and_value) {
    const auto get_size = [](const auto& group) { return group.second.size(); };
    const auto majority = groups.extract(std::ranges::max_element(groups, {}, get_size));
    for (const auto& [value, nodes] : groups) {
      const std::string comparison = fmt::format("is {:?}, but {:?} on node {}", value,
                                                 majority.key(), majority.mapped().front());
      for (const NodeId node : nodes) mismatches.push_back({name, node, comparison});
    }
  }
  return mismatches;
}

}  // namespace

template <typename Job, typename Value>
Task<Value> Doctor::RunProofJob(Job job) {
  return storage_.Run([this, job = std::move(job)](FileSystem& file_system) {
    return Directory::Open(file_system, cluster_directory_, cluster_log::kIncarnationDirectory)
        .and_then(job);
  });
}

Task<Report> Doctor::FindProblems() {
  while (examination_) co_await completion_.Wait();
  examination_.emplace(Examination{});
  for (const Member member : poll_.GetView().members) {
    examination_->examined_nodes.insert(member.id);
  }
  co_await CheckDiagnoses();
  co_await CheckCoherence();
  co_await CheckVolumes();
  // Its request needs no storage, so it tells a silent member from one with a blocked volume.
  co_await CheckClocks();
  for (const NodeId node : examination_->unfinished_nodes) {
    if (!examination_->examined_nodes.contains(node)) continue;
    AddProblem(Problem::STORAGE, node, "it answers, but has not examined its volumes in time",
               "repair the volume that blocks its host's calls, or reduce its load");
  }
  Report report = std::move(examination_->report);
  for (const NodeId node : examination_->silent_nodes) report.add_silent_node_ids(ToInteger(node));
  for (const NodeId node : examination_->examined_nodes) {
    report.add_examined_node_ids(ToInteger(node));
  }
  examination_.reset();
  completion_.NotifyAll();
  co_return report;
}

Task<Poll::Responses> Doctor::AskMembers(Message request) {
  Poll::Outcome outcome = co_await AskAllMembers(poll_, std::move(request));
  for (const Member member : outcome.silent_members) examination_->silent_nodes.insert(member.id);
  std::erase_if(examination_->examined_nodes,
                [&](NodeId node) { return !outcome.responses.contains(node); });
  co_return std::move(outcome.responses);
}

// Returns the merged diagnoses of all batches. `timeout` applies to each batch.
Task<Poll::Responses> Doctor::CollectBatches(std::string* (Message::*get_root_key)(),
                                             Duration timeout) {
  std::map<NodeId, std::string> root_keys;
  for (const Member member : poll_.GetView().members) root_keys[member.id] = "";
  const auto make_request = [&](NodeId node) {
    Message request;
    if (root_keys.contains(node)) *(request.*get_root_key)() = root_keys.at(node);
    return request;
  };
  Poll::Responses merged;
  while (!root_keys.empty()) {
    const Poll::Outcome outcome = co_await poll_.AskMembers(make_request, timeout);
    for (const Member member : outcome.silent_members)
      examination_->unfinished_nodes.insert(member.id);
    std::erase_if(examination_->examined_nodes, [&](NodeId node) {
      return !outcome.responses.contains(node) && !examination_->unfinished_nodes.contains(node);
    });
    root_keys.clear();
    for (const auto& [node, response] : outcome.responses) {
      merged[node].MergeFrom(response);
      const std::string& next_key = response.diagnosis().next_root_key();
      if (!next_key.empty()) root_keys[node] = next_key;
    }
  }
  co_return merged;
}

void Doctor::AddProblem(Problem::Check check, NodeId node, std::string description,
                        std::string remedy) {
  *examination_->report.add_problems() =
      MakeProblem(check, node, std::move(description), std::move(remedy));
}

Task<proto::NodeDiagnosis> Doctor::DiagnoseNode(std::string first_root_key) {
  const Scheduler& scheduler = environment_.scheduler;
  const Time end_time = scheduler.GetTime() + kBatchTime;
  identity::VolumeRegistry& volumes = identities_.GetVolumes();
  proto::NodeDiagnosis diagnosis;
  if (first_root_key.empty()) {
    // It names a blocked volume, on which the next batch would stay without an answer.
    if (diagnose_host_) diagnosis = co_await diagnose_host_();
    diagnosis.set_next_root_key(kMinRootKey);
    co_return diagnosis;
  }
  if (first_root_key == kMinRootKey) {
    for (const std::string& error : co_await volumes.RegisterNestedMounts()) {
      *diagnosis.add_problems() =
          MakeProblem(Problem::STORAGE, environment_.self.id,
                      "cannot serve a volume inside a share: " + error, "repair or unmount it");
    }
  }
  std::map<std::string, identity::VolumeRoot> roots;
  for (const identity::VolumeRoot& root : co_await volumes.ListServedRoots()) {
    if (std::string key = GetRootName(root); key >= first_root_key) roots[std::move(key)] = root;
  }
  for (auto& [key, root] : roots) {
    if (key != roots.begin()->first && scheduler.GetTime() >= end_time) {
      diagnosis.set_next_root_key(key);
      break;
    }
    // A registration, as after a restore, can change its ID. DiagnoseShare reports a failed one.
    if (!root.is_registered)
      root = (co_await volumes.ResolveRoot(root.share_name, root.path)).value_or(root);
    const auto inode = co_await files_.DiagnoseShare(GetRootTreeOptions(root), false);
    if (inode) {
      (*diagnosis.mutable_share_inodes())[GetRootName(root)] = fmt::to_string(*inode);
      continue;
    }
    *diagnosis.add_problems() = MakeProblem(
        Problem::STORAGE, environment_.self.id,
        fmt::format("cannot open {:?}, the directory of {}: {}", root.path, GetRootName(root),
                    inode.error()),
        root.IsNested() ? "mount the volume, or run `godwit share set NAME --adopt-directory` for "
                          "the share that contains it"
                        : "mount the storage, restore the directory, or remove the share");
  }
  co_return diagnosis;
}

Task<proto::NodeDiagnosis> Doctor::ProbeVolumes(std::string first_root_key) {
  const Scheduler& scheduler = environment_.scheduler;
  const Time end_time = scheduler.GetTime() + kBatchTime;
  // The roots of one volume are adjacent, so a later batch does not probe that volume again.
  std::map<std::string, identity::VolumeRoot> roots;
  for (const identity::VolumeRoot& root : co_await identities_.GetVolumes().ListServedRoots()) {
    std::string key = fmt::format("{:08x} {}", root.file_system_id, GetRootName(root));
    if (key >= first_root_key) roots[std::move(key)] = root;
  }
  proto::NodeDiagnosis diagnosis;
  std::optional<std::uint32_t> probed_id;
  for (const auto& [key, root] : roots) {
    if (root.file_system_id == probed_id) continue;
    if (key != roots.begin()->first && scheduler.GetTime() >= end_time) {
      diagnosis.set_next_root_key(key);
      break;
    }
    // DiagnoseNode reports a directory that cannot be opened.
    if (!co_await files_.DiagnoseShare(GetRootTreeOptions(root), false)) continue;
    probed_id = root.file_system_id;
    const auto probed = co_await files_.DiagnoseShare(GetRootTreeOptions(root), true);
    if (probed) continue;
    *diagnosis.add_problems() = MakeProblem(
        Problem::STORAGE, environment_.self.id,
        fmt::format("the storage of {} cannot be used: {}", GetRootName(root), probed.error()),
        kMountRemedy);
  }
  co_return diagnosis;
}

Task<> Doctor::CheckVolumes() {
  const bool has_timed_out =
      !examination_->silent_nodes.empty() || !examination_->unfinished_nodes.empty();
  const Duration timeout = has_timed_out ? kResponseTimeout : kVolumeProbeTimeout;
  for (const auto& [node, response] :
       co_await CollectBatches(&Message::mutable_probe_volumes, timeout)) {
    examination_->report.mutable_problems()->MergeFrom(response.diagnosis().problems());
  }
}

Task<> Doctor::CheckDiagnoses() {
  const Poll::Responses responses =
      co_await CollectBatches(&Message::mutable_diagnose, kResponseTimeout);
  for (const auto& [node, response] : responses) {
    examination_->report.mutable_problems()->MergeFrom(response.diagnosis().problems());
    examination_->report.mutable_warnings()->MergeFrom(response.diagnosis().warnings());
  }
  for (const Mismatch& mismatch : FindMismatches(responses, &proto::NodeDiagnosis::settings)) {
    AddProblem(Problem::CONFIGURATION, mismatch.node, mismatch.name + " " + mismatch.comparison,
               "make it equal on all nodes, and restart those that change");
  }
  // A record's key is an inode number, so such nodes would not enforce each other's locks.
  for (const Mismatch& mismatch : FindMismatches(responses, &proto::NodeDiagnosis::share_inodes)) {
    AddProblem(Problem::STORAGE, mismatch.node,
               fmt::format("the inode number of {} {}", mismatch.name, mismatch.comparison),
               kMountRemedy);
  }
}

void Doctor::HandleClockReading(NodeId node, WallTime reading) {
  if (!examination_) return;
  examination_->min_clock_offsets[node] = reading - environment_.scheduler.GetWallTime();
}

// A member reads its clock between the request and the response, so delay never looks like offset.
Task<> Doctor::CheckClocks() {
  Message request;
  request.set_read_clock(true);
  const WallTime request_time = environment_.scheduler.GetWallTime();
  for (const auto& [node, response] : co_await AskMembers(std::move(request))) {
    const Duration lead = examination_->min_clock_offsets[node];
    const Duration lag = request_time - WallTime(Duration(response.wall_time()));
    if (std::max(lead, lag) <= kMaxClockOffset) continue;
    AddProblem(Problem::CLOCKS, node,
               fmt::format("the clock is {:.1f} s {} that of node {}",
                           ToMilliseconds(std::max(lead, lag)) / 1000,
                           lead > lag ? "ahead of" : "behind", environment_.self.id),
               "synchronize both hosts with NTP; file times, logs and certificates depend on it");
  }
}

// Repeats the proof that admitted this node, against every member.
Task<> Doctor::CheckCoherence() {
  const Member self = environment_.self;
  std::map<Member, Descriptor> files;
  for (const Member peer : std::vector(poll_.GetView().members)) {
    const auto file = co_await RunProofJob([&](const Directory& directory) {
      return membership::PrepareCoherenceProof(directory, self, peer);
    });
    if (!file) {
      AddProblem(Problem::STORAGE, self.id, file.error().message, "repair the storage");
      break;
    }
    files[peer] = *file;
  }

  Message request;
  request.set_write_challenge(ToInteger(self.incarnation));
  const Poll::Responses responses = co_await AskMembers(std::move(request));
  for (const auto& [peer, file] : files) {
    const auto incoherence = co_await RunProofJob([&](const Directory& directory) {
      return membership::FindIncoherence(directory, self, peer, file);
    });
    co_await storage_.Run([&](FileSystem& file_system) { file_system.CloseFile(file); });
    if (!responses.contains(peer.id)) continue;
    if (const std::string& error = responses.at(peer.id).challenge_error(); !error.empty()) {
      AddProblem(Problem::STORAGE, peer.id, error, "repair the storage");
    } else if (!incoherence) {
      AddProblem(Problem::STORAGE, self.id, incoherence.error().message, "repair the storage");
    } else if (*incoherence) {
      AddProblem(Problem::STORAGE, self.id, **incoherence, kMountRemedy);
    }
  }
}

Task<LogResult<>> Doctor::WriteChallenge(Member verifier) {
  const auto file = co_await RunProofJob([&](const Directory& directory) {
    return membership::WriteCoherenceChallenge(directory, verifier, environment_.self);
  });
  if (!file) co_return Fail(file.error());
  if (*file) tasks_.Spawn(CloseAfterTimeout(**file));
  co_return {};
}

// A close can flush the challenge, so it must follow the verifier's read.
Task<> Doctor::CloseAfterTimeout(Descriptor file) {
  co_await SleepFor(environment_.scheduler, 2 * kResponseTimeout);
  co_await storage_.Run([&](FileSystem& file_system) { file_system.CloseFile(file); });
}

}  // namespace godwit::inspection
