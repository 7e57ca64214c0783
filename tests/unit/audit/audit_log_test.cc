#include "audit/audit_log.h"

#include <boost/json/parse.hpp>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "audit/descriptions.h"
#include "simulation/process.h"

namespace godwit::audit {
namespace {

using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr char kDirectory[] = "/shared/cluster";

template <typename Message>
Message ParseText(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// Node 0 writes, and node 1 reads.
class AuditLogTest : public testing::Test {
 protected:
  AuditLogTest() {
    volume_.CreateDirectories(kDirectory);
    reader_.HandleView({.members = {writer_process_.GetMember()}});
  }

  void StartWriter(const Options& options = {}) {
    writer_.emplace(writer_process_.GetEnvironment(), writer_process_.GetStorage(), kDirectory,
                    options);
  }
  void RecordDeletion(const std::string& path) {
    writer_->RecordEvent({"delete", "alice", "S-1-5-21-1", "host:1", "data", path});
  }
  void InjectFault(FileOperation operation, FileFault fault) {
    volume_.SetFaultInjector([=](const FileCall& call) {
      return call.operation == operation ? std::optional(fault) : std::nullopt;
    });
  }

  // Returns the field `key` of each match that has it, sorted.
  std::vector<std::string> QueryField(const char* key, const std::string& query_text = "") {
    auto query = ParseText<proto::AuditQueryRequest>(query_text);
    std::vector<std::string> values;
    do {
      const auto page = simulation_.RunTask(reader_.QueryLog(query)).value().audit_query();
      for (const std::string& line : page.lines()) {
        const boost::json::object event = boost::json::parse(line).as_object();
        if (event.contains(key)) values.emplace_back(event.at(key).as_string());
      }
      *query.mutable_position() = page.next();
    } while (!query.position().segment().empty());
    std::ranges::sort(values);
    return values;
  }

  simulation::Simulation simulation_;
  simulation::Volume& volume_ = simulation_.GetVolume();
  simulation::Process writer_process_{simulation_, NodeId{0}};
  simulation::Process reader_process_{simulation_, NodeId{1}};
  std::optional<AuditLog> writer_;
  AuditLog reader_{reader_process_.GetEnvironment(), reader_process_.GetStorage(), kDirectory, {}};
};

std::vector<std::string> ListPaths(int count, std::size_t size) {
  std::vector<std::string> paths(count);
  for (int index = 0; index < count; ++index) paths[index] = fmt::format("{:0{}}", index, size);
  return paths;
}

TEST_F(AuditLogTest, EveryEventIsReadOnceAcrossPagesAndSegmentsWithFewWrites) {
  int write_count = 0;
  volume_.SetFaultInjector([&](const FileCall& call) {
    write_count += call.operation == FileOperation::kWrite ? 1 : 0;
    return std::nullopt;
  });
  StartWriter({.max_node_size = 24 << 20});
  const std::vector<std::string> paths = ListPaths(10'000, 600);
  for (const std::string& path : paths) {
    RecordDeletion(path);
    simulation_.RunFor(100us);
  }
  EXPECT_EQ(QueryField("path"), paths);
  EXPECT_LE(write_count, 101);
  EXPECT_THAT(QueryField("detail"), IsEmpty());
}

TEST_F(AuditLogTest, PathMatchesItsDescendantsAndTheRenamesOfItsAncestors) {
  StartWriter();
  for (const char* path : {"hr", "hr\\2027\\Plan", "hr/2027/plan/part", "hr/2027/plan2"}) {
    RecordDeletion(path);
  }
  writer_->RecordEvent({"rename", "bob", "S-1-5-21-2", "host:2", "data", "HR/2027", "old"});
  writer_->RecordEvent({"rename", "bob", "S-1-5-21-2", "host:2", "data", "new", "hr/2027/plan"});
  EXPECT_THAT(QueryField("path", "path: 'DATA/hr/2027/plan'"),
              ElementsAre("HR/2027", "hr/2027/Plan", "hr/2027/plan/part", "new"));
  EXPECT_THAT(QueryField("path", "user: 'BOB'"), ElementsAre("HR/2027", "new"));
  EXPECT_THAT(QueryField("path", "path: 'other'"), IsEmpty());
}

TEST_F(AuditLogTest, FailedWritesAndSyncsLoseAndRepeatNothing) {
  StartWriter();
  const std::vector<std::string> paths = ListPaths(4, 1);
  RecordDeletion(paths[0]);
  InjectFault(FileOperation::kSync, {.is_data_lost = true});
  simulation_.RunFor(3s);
  volume_.SetFaultInjector(nullptr);
  RecordDeletion(paths[1]);
  simulation_.RunFor(1100ms);
  InjectFault(FileOperation::kSync, {.is_data_lost = true});
  RecordDeletion(paths[2]);
  simulation_.RunFor(3s);
  InjectFault(FileOperation::kWrite, {.is_applied = true});
  RecordDeletion(paths[3]);
  simulation_.RunFor(3s);
  volume_.SetFaultInjector(nullptr);
  simulation_.RunFor(3s);
  EXPECT_EQ(QueryField("path"), paths);
  EXPECT_THAT(QueryField("detail"), IsEmpty());
}

TEST_F(AuditLogTest, EventsBeyondTheBufferOfABlockedLogAreCounted) {
  StartWriter({.max_buffered_size = 10'000});
  const auto stall = simulation_.StallStorage();
  for (const std::string& path : ListPaths(100, 1000)) RecordDeletion(path);
  simulation_.RunFor(5s);
  simulation_.EndStall(stall);
  simulation_.RunFor(3s);
  const std::string dropped =
      fmt::format("{} events were dropped", 100 - QueryField("path").size());
  EXPECT_THAT(QueryField("detail", "user: 'nobody'"), ElementsAre(testing::StartsWith(dropped)));
}

TEST_F(AuditLogTest, FloodOfFailedLogonsIsCountedAndDisplacesNothing) {
  StartWriter();
  for (int index = 0; index < 5000; ++index) writer_->RecordEvent({"logon", "guess"});
  RecordDeletion("plan");
  simulation_.RunFor(3s);
  EXPECT_THAT(QueryField("path"), ElementsAre("plan"));
  EXPECT_THAT(QueryField("detail"), ElementsAre("4000 failed or anonymous logons were omitted"));
}

TEST_F(AuditLogTest, FloodOfFailedLogonsHidesNoOtherHost) {
  StartWriter();
  for (int index = 0; index < 2000; ++index)
    writer_->RecordEvent(
        {.type = "logon", .user = "guess", .client_address = fmt::format("192.0.2.1:{}", index)});
  writer_->RecordEvent({.type = "logon", .user = "ada", .client_address = "192.0.2.2:1"});
  simulation_.RunFor(3s);
  EXPECT_THAT(QueryField("client", "user: 'ada'"), ElementsAre("192.0.2.2:1"));
}

TEST_F(AuditLogTest, OnlyAnExitWithoutAnEndLineIsAGap) {
  StartWriter();
  RecordDeletion("plan");
  simulation_.RunFor(1s);
  reader_.HandleView({});
  EXPECT_THAT(QueryField("detail"), ElementsAre(HasSubstr("crashed")));
  writer_->EndSegment([] {});
  simulation_.RunFor(1s);
  EXPECT_THAT(QueryField("detail"), IsEmpty());
}

TEST_F(AuditLogTest, OldestSegmentsAreRemovedAndTheLogSaysSo) {
  StartWriter({.max_node_size = 1 << 20});
  const std::vector<std::string> paths = ListPaths(3000, 1000);
  for (const std::string& path : paths) {
    RecordDeletion(path);
    simulation_.RunFor(1ms);
  }
  simulation_.RunFor(2s);
  const std::vector<std::string> retained = QueryField("path");
  ASSERT_THAT(retained.size(), testing::AllOf(testing::Gt(600), testing::Lt(1000)));
  EXPECT_TRUE(std::ranges::equal(retained, std::span(paths).last(retained.size())));
  EXPECT_THAT(QueryField("detail"), testing::Contains(HasSubstr("were removed")));
}

TEST(DescribeRequestTest, OmitsReadsPasswordsAndKeys) {
  const auto describe = [](const std::string& text) {
    return DescribeRequest(ParseText<proto::AdminRequest>(text), Status::kSuccess)
        .value_or(Event())
        .detail;
  };
  EXPECT_EQ(describe("user_list { start_after: 'a' }"), "");
  EXPECT_EQ(describe("user_set { name: 'ü' password: 'secret' }"), R"(name: "ü" password: "***")");
  EXPECT_THAT(describe("identity_import { users { fields { password: 'secret' } } }"),
              testing::Not(HasSubstr("secret")));
  EXPECT_EQ(describe("domain_join { keytab { keys { version: 2 value: 'secret' } } }"),
            "keytab { keys { version: 2 } }");
}

}  // namespace
}  // namespace godwit::audit
