#include "apps/godwitd/configuration.h"

#include <fstream>

#include <boost/algorithm/string/replace.hpp>
#include <gmock/gmock.h>

#include "apps/godwitd/node_credentials.h"
#include "apps/godwitd/process_setup.h"
#include "unit/platform/fixtures.h"

namespace godwit::daemon {
namespace {

using boost::replace_all_copy;
using boost::replace_first_copy;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kValidText = R"(node_id = 1
state_directory = "state"
[cluster]
directory = "/storage/cluster"
secret_file = "cluster.secret"
fencing = "command"
fence_agent = ["agent", "--verbose"]
[tls]
ca_certificate = "ca.pem"
certificate = "node.pem"
private_key = "node.key"
[[nodes]]
id = 1
peer_address = "127.0.0.2:1"
control_address = "127.0.0.2:2"
client_address = "[::1]:3"
fence_parameters = { plug = "7" }
[[nodes]]
id = 0
peer_address = "127.0.0.1:1"
control_address = "127.0.0.1:2"
client_address = "127.0.0.1:3"
[records]
pipeline_depth = 2
)";

class ConfigurationTest : public testing::Test {
 protected:
  std::filesystem::path WriteFile(const std::string& name, std::string_view text) {
    std::ofstream(directory.GetPath() / name) << text;
    return directory.GetPath() / name;
  }

  Result<Configuration, std::string> Read(std::string_view text) {
    return ReadConfiguration(WriteFile("node.toml", text));
  }

  // Omits the directory from file names.
  std::string GetError(const auto& result) {
    return result ? "" : replace_all_copy(result.error(), directory.GetPath().string() + "/", "");
  }

  platform::TemporaryDirectory directory;
};

TEST_F(ConfigurationTest, ReadsTheSameValuesWithAByteOrderMarkAndCrlf) {
  for (const std::string& text :
       {kValidText, "\xEF\xBB\xBF" + replace_all_copy(kValidText, "\n", "\r\n")}) {
    const auto configuration = Read(text);
    ASSERT_TRUE(configuration) << configuration.error();
    EXPECT_EQ(configuration->node_id, NodeId{1});
    EXPECT_EQ(configuration->state_directory, directory.GetPath() / "state");
    EXPECT_EQ(configuration->node.membership.cluster_directory, "/storage/cluster");
    EXPECT_EQ(configuration->node.membership.fencing_method, membership::FencingMethod::kCommand);
    EXPECT_EQ(configuration->node.records.pipeline_depth, 2);
    EXPECT_THAT(configuration->node.membership.node_ids, ElementsAre(NodeId{0}, NodeId{1}));
    EXPECT_THAT(configuration->host.fence_agent,
                ElementsAre(directory.GetPath() / "agent", "--verbose"));
    EXPECT_EQ(configuration->host.fence_parameters.at(NodeId{1}).at("plug"), "7");
    EXPECT_TRUE(configuration->host.is_kill_timer_enabled);
    EXPECT_EQ(configuration->client_endpoints.at(NodeId{1}).ToString(), "[::1]:3");
  }
}

TEST_F(ConfigurationTest, CephFsFencingNeedsNoFurtherKey) {
  const auto configuration = Read(replace_first_copy(
      replace_first_copy(kValidText, "\"command\"", "\"cephfs\""), "fence_agent", "#"));
  ASSERT_TRUE(configuration) << configuration.error();
  EXPECT_THAT(configuration->host.fence_agent,
              ElementsAre(testing::EndsWith("/godwit-cephfs-agent")));
  EXPECT_THAT(configuration->host.mount_paths, ElementsAre("/storage/cluster"));
}

TEST_F(ConfigurationTest, ConfirmsTheLeaseByDefaultOnlyOnVirtualMachinesOfSeveralHosts) {
  const auto needs_confirmations = [this](const std::string& keys, const char* other_host) {
    const std::string text = replace_first_copy(
        kValidText, "fencing = \"command\"\nfence_agent = [\"agent\", \"--verbose\"]", keys);
    return Read(replace_all_copy(text, "127.0.0.2", other_host))
        .value()
        .node.membership.needs_lease_confirmations;
  };
  const bool is_virtual = platform::MayBeVirtualMachine();
  EXPECT_FALSE(needs_confirmations("fencing = 'process'", "192.0.2.2"));
  EXPECT_FALSE(needs_confirmations("fencing = 'cephfs'", "127.0.0.2"));
  EXPECT_EQ(needs_confirmations("fencing = 'cephfs'", "192.0.2.2"), is_virtual);
  EXPECT_EQ(needs_confirmations("fencing = 'command'\nfence_agent = ['a']", "127.0.0.2"),
            is_virtual);
  EXPECT_FALSE(needs_confirmations("fencing = 'cephfs'\nconfirm_lease = false", "192.0.2.2"));
  EXPECT_TRUE(needs_confirmations("confirm_lease = true", "127.0.0.2"));
}

TEST_F(ConfigurationTest, ErrorNamesTheFileTheKeyAndTheExpectedValue) {
  struct TestCase {
    const char* original;
    const char* replacement;
    const char* expected;
  };
  constexpr TestCase kTestCases[] = {
      {"node_id = 1", "node_id = '1'",
       R"(node.toml:1: node_id is "1"; expected an integer from 0 to 1023)"},
      {"node_id = 1", "node_id = 1024",
       "node.toml:1: node_id is 1024; expected an integer from 0 to 1023"},
      {"node_id = 1", "node_id = 2",
       "node.toml:1: node_id is 2; expected the id of a [[nodes]] table"},
      {"node_id = 1", "node_id =", "node.toml:1: Error while parsing"},
      {"state_directory", "State_Directory",
       "node.toml: state_directory is missing; expected a non-empty string\n"
       "node.toml:2: unknown key \"State_Directory\""},
      {"fence_parameters", "fence_options",
       R"(node.toml:17: unknown key "nodes[0].fence_options")"},
      {"[records]", "[[records]]", "node.toml:23: records is an array of size 1; expected a table"},
      {"\"command\"", "\"none\"",
       R"(fencing is "none"; expected one of ["process", "command", "cephfs"])"},
      {"\"command\"", "\"storage\"", R"(expected "cephfs", or "command" with a fence agent)"},
      {"fence_agent", "cephfs_mounts", "cluster.cephfs_mounts is set"},
      {"fence_agent", "#", "node.toml: cluster.fence_agent is missing; expected an array"},
      {"fencing", "#", R"(node.toml: cluster.fencing is missing; expected "command")"},
      {"id = 0", "id = 1", "node.toml:19: nodes[1].id is 1; expected a unique ID"},
      {"127.0.0.1:1", "node0:1",
       R"(nodes[1].peer_address is "node0:1"; expected an IP address and a port)"},
      {"127.0.0.1:1", "127.0.0.2:1", "expected an address and port that no other key has"},
      {"127.0.0.1:1", "0.0.0.0:1", "expected an address at which other hosts reach the node"},
      {"\"7\"", R"("7\naction=on")", "expected a string without control characters"},
      {"id = 0", "id = 0\npublic_addresses = ['127.0.1.1']", "an address and a prefix length"},
      {"id = 0", "id = 0\npublic_addresses = ['127.0.1.1/33']", "an address and a prefix length"},
      {"id = 0", "id = 0\npublic_addresses = ['127.0.0.2/8']", "an address that no other key has"},
      {"id = 0", "id = 0\npublic_addresses = ['2001:db8::1/64']", "public_interface is missing"},
  };
  for (const auto& [original, replacement, expected] : kTestCases) {
    EXPECT_THAT(GetError(Read(replace_first_copy(kValidText, original, replacement))),
                HasSubstr(expected));
  }
}

TEST_F(ConfigurationTest, ReportsAnUnreadableFile) {
  EXPECT_EQ(GetError(ReadConfiguration(directory.GetPath() / "missing.toml")),
            R"(cannot read "missing.toml": No such file or directory)");
  EXPECT_THAT(GetError(ReadConfiguration(directory.GetPath())), HasSubstr("Is a directory"));
}

TEST_F(ConfigurationTest, RejectsTheCertificateOfAnotherNode) {
  const platform::TestAuthority authority;
  EXPECT_THAT(GetError(LoadNodeCredentials(
                  {.node_id = NodeId{1}, .tls = authority.GetNodeFiles(NodeId{0})})),
              HasSubstr("expected a certificate with the common name node-1"));
}

TEST_F(ConfigurationTest, PasswordIsTheFirstLineOfItsFile) {
  const platform::TestAuthority authority;
  const auto load = [&](std::string_view text) {
    return LoadNodeCredentials({.secret_file = WriteFile("secret", std::string(32, 's')),
                                .tls = authority.GetNodeFiles(NodeId{0}),
                                .bootstrap = {{.password_file = WriteFile("password", text)}}});
  };
  for (const char* text : {"pass word", "pass word\n", "\xEF\xBB\xBFpass word\r\n\r\n"}) {
    EXPECT_EQ(load(text).value().bootstrap_password, "pass word");
  }
  EXPECT_THAT(GetError(load("\n")), HasSubstr("expected a file whose first line has 1 or more"));
}

TEST_F(ConfigurationTest, RejectsAShortClusterSecret) {
  const platform::TestAuthority authority;
  EXPECT_THAT(
      GetError(LoadNodeCredentials(
          {.secret_file = WriteFile("secret", "short"), .tls = authority.GetNodeFiles(NodeId{0})})),
      HasSubstr("cluster.secret_file is \"secret\"; expected a file whose first line has 32"));
}

TEST(DescriptorBudgetTest, LeavesDescriptorsForTheCluster) {
  for (const std::size_t limit : {1024, 20'000, 1 << 30}) {
    const DescriptorBudget budget = ComputeDescriptorBudget(limit, 24, 16).value();
    EXPECT_LT(budget.connection_count + budget.idle_file_count + budget.operation_count,
              limit - 256);
  }
  EXPECT_GT(ComputeDescriptorBudget(20'000, 3, 16).value().connection_count, 30'000 / 3);
  EXPECT_FALSE(ComputeDescriptorBudget(256, 3, 0));
}

}  // namespace
}  // namespace godwit::daemon
