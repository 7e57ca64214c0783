#include <array>

#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr std::uint32_t kMaxSize = 24;
// Leaves time for caching, which begins 2 s after a change.
constexpr Duration kMinDirectChangeInterval = 4s;

class PartWorkload final : public Workload {
 public:
  explicit PartWorkload(Cluster& cluster)
      : cluster_(cluster), simulation_(cluster.GetSimulation()), random_(simulation_.GetRandom()) {
    for (Part& part : parts_) volume_.WriteFile(GetStoragePath(part.path), CreateContent(kMaxSize));
    FindInode(parts_.front())->has_constant_times = true;
  }

  // The outer handle keeps the node's descriptor, and its state of the file, between the steps.
  Task<> RunIteration(ClientSession& session) override {
    Part& part = random_.DrawElement(parts_);
    const bool is_edited = &part == &parts_.front();
    Result<ClientHandle> outer = Fail(Status::kRetry);
    if (random_.DrawBool(0.5)) {
      outer = co_await session.Open({.path = part.path,
                                     .access = kReadAccess,
                                     .share = is_edited ? kAllAccess : kReadAccess});
    }
    do {
      if (random_.DrawBool(0.75)) {
        co_await ReadPart(session, part);
      } else if (is_edited) {
        co_await WritePart(session, part);
      } else if (simulation_.GetTime() - part.direct_change_time > kMinDirectChangeInterval) {
        part.direct_change_time = simulation_.GetTime();
        volume_.WriteFile(GetStoragePath(part.path), CreateContent(DrawSize()));
      }
      co_await session.SleepForThinkTime();
    } while (!session.IsLost() && random_.DrawBool(0.85));
    if (outer) std::ignore = co_await session.Close(*outer);
  }

  Task<> CheckFinalState(ClientSession& session) override {
    std::vector<OpenArguments> files;
    for (Part& part : parts_) {
      co_await ReadPart(session, part);
      files.push_back({.path = part.path});
    }
    co_await CheckFilesAreUnused(cluster_, session, files);
  }

 private:
  struct Part {
    const char* path = nullptr;
    Duration direct_change_time{};
  };

  std::shared_ptr<Inode> FindInode(const Part& part) const {
    return volume_.FindInode(GetStoragePath(part.path));
  }

  // Most changes keep the size, which would reveal them.
  std::size_t DrawSize() { return random_.DrawBool(0.7) ? kMaxSize : random_.DrawBelow(kMaxSize); }

  std::string CreateContent(std::size_t size) {
    std::string content(size, ' ');
    for (char& character : content) character = static_cast<char>('a' + random_.DrawBelow(26));
    return content;
  }

  // The handle denies writing, so the content is that on the storage when the read is sent.
  Task<> ReadPart(ClientSession& session, const Part& part) {
    const Duration open_time = simulation_.GetTime();
    auto handle =
        co_await session.Open({.path = part.path, .access = kReadAccess, .share = kReadAccess});
    if (!handle) co_return;
    do {
      const std::string content = FindInode(part)->data;
      const std::size_t loss_count = FindInode(part)->losses.size();
      const std::uint64_t offset = random_.DrawBelow(kMaxSize);
      const auto length = static_cast<std::uint32_t>(1 + random_.DrawBelow(kMaxSize));
      auto data = co_await session.Read(*handle, offset, length);
      if (data == Fail(Status::kEndOfFile)) data = "";
      const auto get_range = [&](const std::string& file) {
        return file.substr(std::min(offset, file.size()), length);
      };
      // A failed sync during the read restores the synced data.
      const bool is_reverted =
          FindInode(part)->losses.size() > loss_count && data == get_range(FindInode(part)->data);
      const std::string expected = get_range(content);
      if (data && *data != expected && !is_reverted && part.direct_change_time < open_time) {
        cluster_.ReportViolation(
            fmt::format("a part has outdated data: path={} offset={} actual={:?} expected={:?}",
                        part.path, offset, *data, expected));
      }
      if (random_.DrawBool(0.2)) co_await session.SleepForThinkTime();
    } while (random_.DrawBool(0.7));
    std::ignore = co_await session.Close(*handle);
  }

  Task<> WritePart(ClientSession& session, const Part& part) {
    auto handle = co_await session.Open(
        {.path = part.path,
         .share = random_.DrawOneOf({std::uint32_t{0}, kReadAccess, kAllAccess}),
         .disposition =
             random_.DrawBool(0.2) ? proto::OpenRequest::OVERWRITE : proto::OpenRequest::OPEN});
    if (!handle) co_return;
    std::ignore = co_await session.Write(*handle, 0, CreateContent(DrawSize()));
    std::ignore = co_await session.Close(*handle);
  }

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  Volume& volume_ = simulation_.GetVolume();
  std::array<Part, 2> parts_{{{"edited-part"}, {"restored-part"}}};
};

}  // namespace

std::unique_ptr<Workload> CreatePartWorkload(Cluster& cluster) {
  return std::make_unique<PartWorkload>(cluster);
}

}  // namespace godwit::simulation
