#include "file_store/names.h"

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

TEST(NamesTest, NormalizesPaths) {
  EXPECT_EQ(NormalizePath(""), "");
  EXPECT_EQ(NormalizePath("a\\b//./c/"), "/a/b/c");
  EXPECT_EQ(NormalizePath("a/b/../../c"), "/c");
  EXPECT_EQ(NormalizePath("a/../../c"), Fail(kObjectPathSyntaxBad));
  EXPECT_EQ(NormalizePath("\\a"), Fail(kInvalidParameter));
  EXPECT_TRUE(NormalizePath(std::string(255, 'a')));
  EXPECT_EQ(NormalizePath(std::string(256, 'a')), Fail(kObjectNameInvalid));
  EXPECT_EQ(NormalizePath(std::string_view("a\0b", 3)), Fail(kObjectNameInvalid));
  for (const char* name :
       {"a\"", "a*", "a:b", "a<", "a>", "a?", "a|", "a\n", "a\xFF", "\xC0\xAF"}) {
    EXPECT_EQ(NormalizePath(name), Fail(kObjectNameInvalid)) << name;
  }
}

TEST(NamesTest, FoldsEachCodeUnitWithoutNormalization) {
  EXPECT_EQ(FoldName("pl\u00E4n.\u0436"), "PL\u00C4N.\u0416");
  for (const char* unchanged : {"\u00DF", "E\u0301", "\u0131", "\U00010428"}) {
    EXPECT_EQ(FoldName(unchanged), unchanged);
  }
}

TEST(NamesTest, EscapedNameIsValidAndEquivalentToTheStoredOne) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"11:05?.jpg", "11\uF02205\uF025.jpg"},
      {"\"*<>\\|", "\uF020\uF021\uF023\uF024\uF026\uF027"},
      {"a\nb", "a\uF00Ab"},
      {"pl\xE4n \u00E4", "pl\uF0E4n \u00E4"},
      {"plain. ", "plain. "},
  };
  for (const auto& [stored, expected] : test_cases) {
    EXPECT_EQ(EscapeName(stored), expected);
    EXPECT_TRUE(IsValidName(expected)) << expected;
    EXPECT_EQ(HashName(expected), HashName(stored)) << expected;
    EXPECT_TRUE(MatchPattern(expected, stored)) << expected;
  }
  EXPECT_EQ(FoldName("a\uF028\uF029"), FoldName("a ."));
  EXPECT_TRUE(IsValidName(EscapeName(std::string(255, '\xFF'))));
  EXPECT_FALSE(IsValidName(EscapeName(std::string(256, '\xFF'))));
}

TEST(NamesTest, MatchesWildcards) {
  struct TestCase {
    const char* pattern;
    const char* name;
    bool expected;
  };
  constexpr TestCase kTestCases[] = {
      {"*.DWG", "a.b.dwg", true}, {"*.dwg", "a.dwl", false}, {"a?c", "abc", true},
      {"a?c", "ac", false},       {"a*b*c", "abbc", true},   {"abc", "abcd", false},
      {"<", "plan", true},        {"<", "plan.dwg", false},  {"<.dwg", "a.b.dwg", true},
      {"a>>.x", "ab.x", true},    {"a>.x", "abc.x", false},  {"a\"*", "a", true},
      {"a\"*", "a.b", true},      {"a\"*", "ab", false},     {"*.*", "Makefile", true},
      {"\uF021", "a", false},
  };
  for (const auto& [pattern, name, expected] : kTestCases) {
    EXPECT_EQ(MatchPattern(pattern, name), expected) << pattern << " " << name;
  }
}

// The definition of MS-FSA 2.1.4.4, by backtracking.
bool MatchRecursively(std::string_view pattern, std::string_view name) {
  if (pattern.empty()) return name.empty();
  const char symbol = pattern.front();
  const std::string_view rest = pattern.substr(1);
  const bool is_period = name.starts_with('.');
  if (symbol == '*' || symbol == '<') {
    const bool can_consume = !name.empty() && (symbol == '*' || name.rfind('.') != 0);
    return MatchRecursively(rest, name) ||
           (can_consume && MatchRecursively(pattern, name.substr(1)));
  }
  if ((symbol == '>' && (name.empty() || is_period)) || (symbol == '"' && name.empty())) {
    return MatchRecursively(rest, name);
  }
  if (name.empty()) return false;
  const bool is_match =
      symbol == name.front() || symbol == '?' || symbol == '>' || (symbol == '"' && is_period);
  return is_match && MatchRecursively(rest, name.substr(1));
}

TEST(NamesTest, MatchesRandomPatternsAsTheDefinitionDoes) {
  simulation::Random random(1);
  const auto draw_text = [&](std::string_view alphabet) {
    std::string text(1 + random.DrawBelow(6), '\0');
    for (char& character : text) character = alphabet[random.DrawBelow(alphabet.size())];
    return text;
  };
  for (int index = 0; index < 50'000; ++index) {
    // The prefix moves the text to the limit of a name's size.
    const std::string prefix(index % 10 == 0 ? kMaxNameSize - 6 : 0, 'x');
    const std::string pattern = prefix + draw_text("ab.*?<>\"");
    const std::string name = prefix + draw_text("ab.");
    ASSERT_EQ(MatchPattern(pattern, name), pattern == "*.*" || MatchRecursively(pattern, name))
        << pattern << " " << name;
  }
}

}  // namespace
}  // namespace godwit::files
