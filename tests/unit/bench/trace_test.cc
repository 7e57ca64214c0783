#include "bench/workloads/trace.h"

#include <sstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace godwit::bench {
namespace {

Result<Trace, std::string> ParseText(const std::string& text) {
  std::istringstream input(text);
  return ParseTrace(input);
}

TEST(TraceTest, ParsesFileWithByteOrderMarkCrlfAndEmptyLines) {
  const auto trace = ParseText(
      "\xEF\xBB\xBF"
      R"({"op":"file","path":"Ä/b.dat","size":4096})"
      "\r\n\r\n"
      R"({"client":7,"op":"OPEN","handle":9,"path":"ä\\B.DAT","access":"RW","share":"",)"
      R"("disposition":"open_if","at_ms":1.5})"
      "\r\n"
      R"({"client":7,"op":"lock","handle":9,"offset":18446744073709551615,"length":1,)"
      R"("exclusive":true,"timeout_ms":20,"delay_ms":3})");

  ASSERT_TRUE(trace) << trace.error();
  ASSERT_EQ(trace->clients.size(), 1);
  EXPECT_EQ(trace->clients[0].id, 7);
  ASSERT_EQ(trace->clients[0].steps.size(), 2);
  const TraceStep& open = trace->clients[0].steps[0];
  const TracePath& path = trace->paths[open.path_index];
  EXPECT_EQ(path.text, "ä/B.DAT");
  EXPECT_EQ(trace->stored_paths[path.id], "Ä/b.dat");
  EXPECT_EQ(trace->initial_states[path.id].size, 4096);
  EXPECT_EQ(open.mode.access, kReadWriteAccess);
  EXPECT_EQ(open.mode.share, 0);
  EXPECT_EQ(open.mode.disposition, Disposition::kOpenIf);
  EXPECT_EQ(open.start_offset, 1500us);
  const TraceStep& lock = trace->clients[0].steps[1];
  EXPECT_EQ(lock.kind, OperationKind::kLock);
  EXPECT_EQ(lock.range, (Range{UINT64_MAX, 1}));
  EXPECT_TRUE(lock.is_exclusive);
  EXPECT_EQ(lock.timeout_ms, 20);
  EXPECT_EQ(lock.delay, 3ms);
}

TEST(TraceTest, MarksPathsBelowARenamedDirectory) {
  const auto trace = ParseText(R"({"op":"file","path":"a/b/c","size":0}
                                  {"op":"file","path":"d/e","size":0}
                                  {"client":0,"op":"rename","path":"a","new_path":"f"})");
  ASSERT_TRUE(trace) << trace.error();
  for (PathId id = 0; id < trace->stored_paths.size(); ++id) {
    const std::string& path = trace->stored_paths[id];
    EXPECT_EQ(trace->initial_states[id].has_changing_ancestor, path.starts_with('a')) << path;
  }
}

TEST(TraceTest, NamesTheInvalidLineAndItsDefect) {
  const std::pair<std::string, std::string> test_cases[] = {
      {R"({"client":0,"op":"stat")", "expected one JSON object"},
      {R"([1])", "expected one JSON object"},
      {R"({"client":0,"op":"mkdir"})", R"(op="mkdir" is invalid; expected one of file, open)"},
      {R"({"op":"stat","path":"a"})", R"(field "client" is missing)"},
      {R"({"client":-1,"op":"stat","path":"a"})", "client=-1 is invalid"},
      {R"({"client":0,"op":"stat","path":"a","at":5})", R"(field "at" is unknown)"},
      {R"({"client":0,"op":"stat","path":"a","at_ms":"5"})", R"(at_ms="5" is invalid)"},
      {R"({"client":0,"op":"stat","path":"a/../../b"})", R"(path="a/../../b" is invalid)"},
      {R"({"client":0,"op":"stat","path":"/a"})", R"(path="/a" is invalid)"},
      {R"({"client":0,"op":"close","handle":3})", "no earlier line of client=0 opens handle=3"},
      {R"({"client":0,"op":"read","offset":18446744073709551616})", "offset=1.8"},
      {R"({"client":0,"op":"open","handle":1,"path":"a","access":"x"})", R"(access="x" is inv)"},
      {R"({"op":"file","path":"a","size":1})", R"("file" lines must precede)"},
  };
  for (const auto& [line, expected_error] : test_cases) {
    const auto trace =
        ParseText(std::string(R"({"client":0,"op":"list","path":""})") + '\n' + line);
    ASSERT_FALSE(trace) << line;
    EXPECT_THAT(trace.error(), ::testing::StartsWith("line 2: " + expected_error));
  }
}

}  // namespace
}  // namespace godwit::bench
