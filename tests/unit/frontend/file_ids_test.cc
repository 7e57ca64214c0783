#include <map>
#include <set>

#include <gtest/gtest.h>

#include "frontend/rpc/session_calls.h"

namespace godwit::frontend::rpc {
namespace {

SessionList MakeSessions(const std::vector<std::uint64_t>& handle_ids) {
  SessionList sessions(1);
  sessions.front().set_id(7);
  for (const std::uint64_t id : handle_ids) sessions.front().add_handles()->set_id(id);
  return sessions;
}

std::vector<std::uint32_t> ListFileIds(const std::vector<std::uint64_t>& handle_ids) {
  std::vector<std::uint32_t> ids;
  const SessionList sessions = MakeSessions(handle_ids);
  for (const OpenFile& file : AssignFileIds(sessions)) ids.push_back(file.id);
  return ids;
}

// Returns the first two handles that have one ID if each is the only open one.
std::vector<std::uint64_t> FindCollidingHandles() {
  std::map<std::uint32_t, std::uint64_t> handles;
  for (std::uint64_t handle_id = 1;; ++handle_id) {
    const auto [entry, is_new] = handles.emplace(ListFileIds({handle_id}).front(), handle_id);
    if (!is_new) return {entry->second, handle_id};
  }
}

TEST(FileIdsTest, CollidingHandlesGetIdsThatNeitherInherits) {
  const std::vector<std::uint64_t> handles = FindCollidingHandles();
  const std::vector<std::uint32_t> ids = ListFileIds({handles[0], handles[1], 0});
  const std::uint32_t hash = ListFileIds({handles[0]}).front();
  EXPECT_EQ((std::set{ids[0], ids[1], hash}.size()), 3);
  EXPECT_EQ(ids[2], ListFileIds({0}).front());
  EXPECT_EQ(ListFileIds({handles[1], handles[0]}), (std::vector{ids[1], ids[0]}));
}

}  // namespace
}  // namespace godwit::frontend::rpc
