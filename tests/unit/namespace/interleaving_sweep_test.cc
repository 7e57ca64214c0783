// Checks that pairs of concurrent requests are serializable. A request of node 0 is blocked at each
// of its storage calls in turn, and node 1 sends another. The first then continues, gets a storage
// error, or dies with its node. The answers and the final state must equal a serial execution's.

#include <map>

#include <fmt/ranges.h>

#include "files/io/append_rules.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {

GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(SemanticsTest);

namespace {

enum class Verb : std::uint8_t {
  kCloseDeleted,
  kDelete,
  kUndelete,
  kRename,
  kReplace,
  kLink,
  kReplaceWithLink,
  kAppend,
  kTruncate,
  kSetReadOnly,
  // The remaining verbs open their handle themselves.
  kCreate,
  kOverwriteIf,
  kOpenIf,
  kMakeDirectory,
};

constexpr std::array kVerbNames = {
    "CloseDeleted", "Delete",   "Undelete",    "Rename", "Replace",     "Link",   "ReplaceWithLink",
    "Append",       "Truncate", "SetReadOnly", "Create", "OverwriteIf", "OpenIf", "MakeDirectory"};

// "a" and "a2" are links of one file, "b" is another file, and "directory" is empty.
struct RequestDescription {
  std::string GetName() const {
    return fmt::format("{}_{}{}{}", kVerbNames.at(ToInteger(verb)), path,
                       target.empty() ? "" : "_to_", target);
  }

  Verb verb{};
  std::string_view path;
  std::string_view target;
};

void PrintTo(const RequestDescription& request, std::ostream* stream) {
  *stream << request.GetName();
}

using enum Verb;

constexpr RequestDescription kFirstRequests[] = {
    {kCloseDeleted, "a"},
    {kCloseDeleted, "b"},
    {kCloseDeleted, "directory"},
    {kUndelete, "b"},
    {kDelete, "b"},
    {kRename, "a", "c"},
    {kRename, "b", "c"},
    {kRename, "b", "B"},
    {kRename, "directory", "c"},
    {kReplace, "a", "b"},
    {kReplace, "b", "a"},
    {kLink, "b", "c"},
    {kReplaceWithLink, "a", "b"},
    {kReplaceWithLink, "b", "a"},
    {kCreate, "c"},
    {kOverwriteIf, "b"},
    {kMakeDirectory, "c"},
    {kAppend, "a"},
    {kAppend, "b"},
    {kTruncate, "b"},
    {kSetReadOnly, "b"},
};

constexpr RequestDescription kSecondRequests[] = {
    {kDelete, "a"},
    {kDelete, "a2"},
    {kDelete, "b"},
    {kCloseDeleted, "a"},
    {kCloseDeleted, "a2"},
    {kCloseDeleted, "b"},
    {kUndelete, "b"},
    {kRename, "a2", "a"},
    {kRename, "a2", "b"},
    {kRename, "a2", "c"},
    {kRename, "b", "d"},
    {kRename, "directory", "d"},
    {kReplace, "a", "b"},
    {kReplace, "a2", "b"},
    {kReplace, "a2", "c"},
    {kReplace, "b", "a"},
    {kLink, "a2", "a"},
    {kLink, "a2", "b"},
    {kLink, "b", "c"},
    {kReplaceWithLink, "a2", "b"},
    {kReplaceWithLink, "b", "a"},
    {kCreate, "a"},
    {kCreate, "b"},
    {kCreate, "c"},
    {kCreate, "c/x"},
    {kCreate, "directory/x"},
    {kOverwriteIf, "b"},
    {kOverwriteIf, "c"},
    {kOpenIf, "b"},
    {kOpenIf, "c"},
    {kMakeDirectory, "c"},
    {kMakeDirectory, "directory"},
    {kAppend, "a"},
    {kAppend, "b"},
    {kTruncate, "b"},
    {kSetReadOnly, "b"},
};

// What happens to the first request at its blocked call.
enum class Fault : std::uint8_t { kDelay, kCrash, kError, kErrorAfterEffect };
constexpr std::array kFaultNames = {"Delay", "Crash", "Error", "ErrorAfterEffect"};

// kNetwork cannot rename without replacing, so it links and unlinks. kCephFuse also unlinks a
// hard-linked target first.
enum class StorageKind : std::uint8_t { kLocal, kNetwork, kCephFuse };
constexpr std::array kStorageNames = {"Local", "Network", "CephFuse"};

MountInfo GetMountInfo(StorageKind storage) {
  return {.type = storage == StorageKind::kCephFuse ? "fuse.ceph-fuse" : "simulated",
          .is_local = storage == StorageKind::kLocal};
}

std::string FormatStatus(Status status) { return std::string(GetStatusName(status)); }

std::string FormatRead(const Result<std::string>& data) {
  return data ? fmt::format("{:?}", *data) : FormatStatus(data.error());
}

class Request {
 public:
  // Opens the handle, unless the request itself does. An append writes `data`.
  Request(Client client, RequestDescription description, std::string_view data)
      : client_(std::move(client)), description_(description), data_(data) {
    if (description.verb >= kCreate) return;
    const bool is_directory = description.path == "directory";
    const auto* access = description.verb == kAppend ? "p" : is_directory ? "rd" : "rwdt";
    handle_ = &client_.Open(description.path, access).handle;
  }

  void PrepareDeletion() {
    if (description_.verb == kCloseDeleted || description_.verb == kUndelete) {
      EXPECT_EQ(GetFile().SetDeletePending(), Status::kSuccess);
    }
  }

  Task<std::string> Execute() {
    if (description_.verb < kCreate) co_return FormatStatus(co_await CallOnHandle());
    const auto opened = co_await client_.StartOpen(description_.path, GetOpenOptions());
    if (!opened) co_return FormatStatus(opened.error());
    handle_ = opened->handle;
    co_return fmt::format("action={}", ToInteger(opened->action));
  }

  // The write shows which file the handle refers to.
  std::string WriteMarker() {
    const bool has_file = handle_ != nullptr && !GetFile().GetInfo().is_directory;
    return has_file ? FormatStatus(GetFile().Write("W", /*offset=*/4)) : "none";
  }

  std::string CloseHandle() {
    if (handle_ == nullptr) return "none";
    const Status status = GetFile().Close();
    handle_ = nullptr;
    return FormatStatus(status);
  }

 private:
  OpenFile GetFile() { return {client_.simulation, client_.service, *handle_}; }

  OpenOptions GetOpenOptions() const {
    if (description_.verb == kMakeDirectory) {
      return {.disposition = Disposition::kCreate, .kind = FileKind::kDirectory};
    }
    return MakeOptions("rw", "rwd",
                       description_.verb == kCreate   ? Disposition::kCreate
                       : description_.verb == kOpenIf ? Disposition::kOpenIf
                                                      : Disposition::kOverwriteIf);
  }

  Task<Status> CallOnHandle() {
    FileService& service = client_.service;
    const Verb verb = description_.verb;
    switch (verb) {
      case kCloseDeleted:
        return service.Close(*std::exchange(handle_, nullptr));
      case kDelete:
      case kUndelete:
        return service.SetDeletePending(*handle_, verb == kDelete);
      case kRename:
      case kReplace:
        return service.Rename(*handle_, description_.target, verb == kReplace);
      case kLink:
      case kReplaceWithLink:
        return service.CreateHardLink(*handle_, description_.target, verb == kReplaceWithLink);
      case kAppend:
        return service.Write(*handle_, kEndOfFileOffset, data_);
      case kTruncate:
        return service.SetSize(*handle_, 0);
      default:
        return service.SetAttributes(*handle_, {.is_read_only = true});
    }
  }

  Client client_;
  RequestDescription description_;
  std::string_view data_;
  Handle* handle_ = nullptr;
};

struct Setup {
  StorageKind storage{};
  RequestDescription first;
  RequestDescription second;
  bool has_readers = false;  // Node 2 keeps "a" and "b" open.
};

struct Outcome {
  std::string first_answer;  // Empty if there is none, or it does not state the effect.
  std::string rest;          // The second answer and the final state.
};

FileCluster& AddFiles(FileCluster& cluster, StorageKind storage) {
  if (storage != StorageKind::kLocal) cluster.volume.DisableNoReplaceRename();
  cluster.volume.WriteFile("/share/a", "A");
  cluster.volume.WriteFile("/share/b", "B");
  cluster.volume.CreateHardLink("/share/a2", "/share/a");
  return cluster;
}

// One execution of two requests on a new cluster.
class Execution {
 public:
  explicit Execution(const Setup& setup)
      : cluster_({}, /*seed=*/1, GetMountInfo(setup.storage)),
        observer_(AddFiles(cluster_, setup.storage).Connect(2)),
        first_(cluster_.Connect(0), setup.first, "1"),
        second_(cluster_.Connect(1), setup.second, "2") {
    if (setup.has_readers) {
      for (const char* name : {"a", "b"}) readers_.push_back(observer_.Open(name, "r"));
    }
    first_.PrepareDeletion();
    second_.PrepareDeletion();
    observer_.ListNames("");  // Fills the directory's record.
    cluster_.RunUntilIdle();
  }

  // `order` has the steps '1' and '2' for the requests, and 'C' for the close of the first's
  // handle.
  Outcome RunSerially(std::string_view order) {
    std::string answers[2];
    for (const char step : order) {
      if (step == 'C') {
        first_.CloseHandle();
      } else {
        answers[step - '1'] = simulation_.RunTask((step == '1' ? first_ : second_).Execute());
      }
    }
    return {answers[0], fmt::format("{} {}", answers[1], ReadFinalState())};
  }

  // Returns nullopt if the first request has no call with that index to which `fault` applies.
  std::optional<Outcome> RunConcurrently(Fault fault, int call_index) {
    const auto stall = BlockCall(fault, call_index);
    Future first(first_.Execute());
    EXPECT_TRUE(simulation_.RunUntil([&] { return !blocked_call_.empty() || first.IsReady(); }));
    if (blocked_call_.empty()) return std::nullopt;
    Future second(second_.Execute());
    cluster_.RunUntilIdle();
    if (fault == Fault::kCrash) {
      cluster_.CrashNode(0);
      cluster_.PublishView();
    }
    simulation_.EndStall(stall);
    const auto is_answered = [&] {
      return second.IsReady() && (fault == Fault::kCrash || first.IsReady());
    };
    if (!simulation_.RunUntil(is_answered, 15s)) return Outcome{.rest = "no answer"};
    std::string first_answer;
    if (fault != Fault::kCrash) {
      const bool is_in_doubt =
          fault != Fault::kDelay && first.GetResult() == FormatStatus(Status::kUnexpectedIoError);
      if (!is_in_doubt) first_answer = first.GetResult();
      first_.CloseHandle();
    }
    return Outcome{first_answer, fmt::format("{} {}", second.GetResult(), ReadFinalState())};
  }

  const std::string& GetBlockedCall() const { return blocked_call_; }
  // Returns true if the failed call was a file's sync or close, which can fail all its writers.
  bool HasLostWrite() const { return has_lost_write_; }

 private:
  // The simulated storage never delays a close.
  static bool CanInject(Fault fault, const FileCall& call) {
    if (ToInteger(call.caller.id) != 0) return false;
    if (call.operation == FileOperation::kClose) return fault >= Fault::kError;
    return fault == Fault::kDelay || call.IsModifying() || call.operation == FileOperation::kSync;
  }

  void RecordBlockedCall(const FileCall& call) {
    blocked_call_ = fmt::format("operation={} path={}", ToInteger(call.operation), call.path);
  }

  simulation::Simulation::StallId BlockCall(Fault fault, int call_index) {
    cluster_.volume.SetFaultInjector(
        [=, this](const FileCall& call) -> std::optional<simulation::FileFault> {
          if (!CanInject(fault, call) || call_count_++ != call_index || fault < Fault::kError) {
            return std::nullopt;
          }
          RecordBlockedCall(call);
          has_lost_write_ = !call.IsModifying() && call.path.starts_with("/share/");
          return simulation::FileFault{.is_applied = fault == Fault::kErrorAfterEffect};
        });
    return simulation_.StallStorage([=, this](const FileCall& call) {
      if (!CanInject(fault, call) || call_count_ != call_index) return false;
      RecordBlockedCall(call);
      return true;
    });
  }

  std::string ReadContent(std::string_view name) {
    const auto opened = simulation_.RunTask(observer_.StartOpen(name, MakeOptions("r")));
    if (!opened) return FormatStatus(opened.error());
    OpenFile file{simulation_, observer_.service, *opened->handle};
    std::string content = opened->info.is_directory ? "directory" : FormatRead(file.Read());
    EXPECT_EQ(file.Close(), Status::kSuccess);
    return content;
  }

  std::string ReadEntries() {
    const auto format_info = [](const Result<FileInfo>& info) {
      if (!info) return FormatStatus(info.error());
      return fmt::format("{}{}", info->size, info->is_read_only ? "R" : "");
    };
    const auto page = simulation_.RunTask(observer_.service.ListPath(*observer_.tree, "", {}));
    if (!page) return FormatStatus(page.error());
    std::vector<std::string> entries;
    for (const auto& entry : page->entries) {
      const auto info =
          simulation_.RunTask(observer_.service.StatPath(*observer_.tree, entry.name));
      entries.push_back(fmt::format("{}:{}:{}:{}", entry.name, format_info(entry.info),
                                    format_info(info), ReadContent(entry.name)));
    }
    return fmt::format("{}", fmt::join(entries, ","));
  }

  std::string ReadFinalState() {
    cluster_.RunUntilIdle();
    std::string state = "open=" + ReadEntries();
    state += " write=" + second_.WriteMarker();
    for (OpenFile& reader : readers_) state += " read=" + FormatRead(reader.Read());
    state += " close=" + second_.CloseHandle();
    for (OpenFile& reader : readers_) state += " close=" + FormatStatus(reader.Close());
    state += " closed=" + ReadEntries();
    // The first connection in a view sweeps the hidden links.
    cluster_.PublishView();
    cluster_.Connect(2);
    cluster_.RunUntilIdle();
    for (const auto& [name, inode] : cluster_.volume.FindInode("/share")->entries) {
      // The directory of the hidden links may remain, but none of those.
      if (name != ".godwit:links" || !inode->entries.empty()) state += " stored=" + name;
    }
    return state;
  }

  FileCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.simulation;
  Client observer_;
  Request first_;
  Request second_;
  std::vector<OpenFile> readers_;
  int call_count_ = 0;
  std::string blocked_call_;
  bool has_lost_write_ = false;
};

// Returns the number of concurrent executions.
int SweepCalls(const Setup& setup, Fault fault) {
  std::map<std::string_view, Outcome> serial_outcomes;
  const auto is_serializable = [&](const Outcome& outcome, bool has_lost_write) {
    // The second request's handle can share the loss. Then only the names are determined.
    const std::size_t error_index = outcome.rest.find(FormatStatus(Status::kUnexpectedIoError));
    const bool is_loss_shared = has_lost_write && error_index != std::string::npos;
    const auto select_state = [is_loss_shared](std::string_view state) {
      return state.substr(is_loss_shared ? state.find(" stored=") : 0);
    };
    std::vector<std::string_view> orders = {"12C", "21C"};
    if (outcome.first_answer.empty()) orders.emplace_back("2C");
    if (fault == Fault::kCrash) orders.insert(orders.end(), {"1C2", "C2"});
    if (is_loss_shared && error_index == 0) orders.insert(orders.end(), {"1C", "C"});
    return std::ranges::any_of(orders, [&](std::string_view order) {
      const auto [entry, is_new] = serial_outcomes.try_emplace(order);
      if (is_new) entry->second = Execution(setup).RunSerially(order);
      return select_state(outcome.rest) == select_state(entry->second.rest) &&
             (outcome.first_answer.empty() || outcome.first_answer == entry->second.first_answer);
    });
  };
  for (int call_index = 0;; ++call_index) {
    Execution execution(setup);
    const std::optional<Outcome> outcome = execution.RunConcurrently(fault, call_index);
    if (!outcome) return call_index;
    if (is_serializable(*outcome, execution.HasLostWrite())) continue;
    std::string report = fmt::format("actual: {} {}", outcome->first_answer, outcome->rest);
    for (const auto& [order, serial] : serial_outcomes) {
      report += fmt::format("\n{:>6}: {} {}", order, serial.first_answer, serial.rest);
    }
    ADD_FAILURE() << fmt::format("second={} has_readers={} call_index={} {}\n{}",
                                 setup.second.GetName(), setup.has_readers, call_index,
                                 execution.GetBlockedCall(), report);
  }
}

using SweepParameters = std::tuple<StorageKind, Fault, RequestDescription>;

class InterleavingSweepTest : public testing::TestWithParam<SweepParameters> {};

TEST_P(InterleavingSweepTest, OutcomeEqualsThatOfASerialExecution) {
  const auto [storage, fault, first] = GetParam();
  int execution_count = 0;
  for (const RequestDescription& second : kSecondRequests) {
    for (const bool has_readers : {false, true}) {
      execution_count += SweepCalls({storage, first, second, has_readers}, fault);
    }
  }
  EXPECT_GT(execution_count, 0);
  RecordProperty("execution_count", execution_count);
}

INSTANTIATE_TEST_SUITE_P(Pairs, InterleavingSweepTest,
                         testing::Combine(testing::Values(StorageKind::kLocal,
                                                          StorageKind::kNetwork,
                                                          StorageKind::kCephFuse),
                                          testing::Values(Fault::kDelay, Fault::kCrash,
                                                          Fault::kError, Fault::kErrorAfterEffect),
                                          testing::ValuesIn(kFirstRequests)),
                         [](const testing::TestParamInfo<SweepParameters>& test) {
                           return fmt::format("{}_{}_{}",
                                              kStorageNames.at(ToInteger(std::get<0>(test.param))),
                                              kFaultNames.at(ToInteger(std::get<1>(test.param))),
                                              std::get<2>(test.param).GetName());
                         });

}  // namespace
}  // namespace godwit::files
