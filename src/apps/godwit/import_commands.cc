// `user import` and `idmap import`.

#include <array>
#include <map>
#include <random>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/csv_table.h"
#include "apps/godwit/output.h"
#include "apps/godwit/text_input.h"
#include "base/parse_integer.h"
#include "identity/names.h"

namespace godwit::cli {
namespace {

using Import = proto::IdentityImportRequest;

constexpr std::size_t kMaxFileSize = std::size_t{32} << 20;
// A password takes a node about 0.1 s, and a request must end within the client's timeout.
constexpr int kMaxPasswordsPerRequest = 10;
constexpr std::array<std::string_view, 7> kUserColumns = {"name", "password",      "groups",  "uid",
                                                          "sid",  "administrator", "disabled"};

// Finds a value that a file has twice. To the server, the later row is an update.
class DuplicateDetector {
 public:
  Result<void, std::string> AddValue(std::string_view column, const std::string& value,
                                     std::size_t row) {
    const auto [entry, is_new] =
        rows_.try_emplace({std::string(column), identity::FoldName(value)}, row);
    if (is_new) return {};
    return Fail(fmt::format("{}={:?} is also in row {}", column, value, entry->second));
  }

 private:
  std::map<std::pair<std::string, std::string>, std::size_t> rows_;
};

Result<void, std::string> SetUserField(Import::User& user, const std::string& column,
                                       const std::string& cell) {
  proto::UserSetRequest& fields = *user.mutable_fields();
  const std::string value(absl::StripAsciiWhitespace(cell));
  if (column == "name") {
    fields.set_name(value);
  } else if (column == "password") {
    fields.set_password(cell);
  } else if (column == "sid") {
    fields.set_sid(value);
  } else if (column == "uid") {
    const auto uid = ParseInteger<std::uint32_t>(value);
    if (!uid) return Fail(fmt::format("uid={:?} is invalid; expected only digits", value));
    fields.set_uid(*uid);
  } else if (column == "groups") {
    for (const auto group :
         absl::StrSplit(value, absl::ByAnyChar(",;\n"), absl::SkipWhitespace())) {
      user.add_groups(std::string(absl::StripAsciiWhitespace(group)));
    }
  } else if (bool flag = false; absl::SimpleAtob(value, &flag)) {
    column == "disabled" ? fields.set_is_disabled(flag) : fields.set_is_administrator(flag);
  } else {
    return Fail(fmt::format("{}={:?} is invalid; expected yes or no", column, value));
  }
  return {};
}

Result<Import, std::string> ParseUsers(const std::string& text) {
  const auto rows = ParseCsvTable(text, kUserColumns);
  if (!rows) return Fail(rows.error());
  Import import;
  DuplicateDetector duplicates;
  for (const CsvRow& row : *rows) {
    if (!row.cells.contains("name")) return Fail(fmt::format("row {} has no name", row.number));
    Import::User& user = *import.add_users();
    for (const auto& [column, cell] : row.cells) {
      auto result = SetUserField(user, column, cell);
      if (result && (column == "name" || column == "uid" || column == "sid")) {
        result =
            duplicates.AddValue(column, std::string(absl::StripAsciiWhitespace(cell)), row.number);
      }
      if (!result) return Fail(fmt::format("row {}: {}", row.number, result.error()));
    }
  }
  return import;
}

// Parses the output of Samba's `net idmap dump`.
Result<Import, std::string> ParseMappings(const std::string& text) {
  Import import;
  DuplicateDetector duplicates;
  std::size_t number = 0;
  for (const auto line : absl::StrSplit(text, '\n')) {
    ++number;
    const std::vector<std::string> words =
        absl::StrSplit(absl::AsciiStrToUpper(line), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.empty() || (words.size() == 3 && words[1] == "HWM")) continue;
    const auto id = words.size() == 3 ? ParseInteger<std::uint32_t>(words[1]) : std::nullopt;
    if (!id || (words[0] != "UID" && words[0] != "GID")) {
      return Fail(fmt::format(R"(row {} is {:?}; expected "UID ID SID" or "GID ID SID")", number,
                              std::string(line.substr(0, identity::kMaxNameSize))));
    }
    const auto result = duplicates.AddValue(words[0], words[1], number).and_then([&] {
      return duplicates.AddValue("SID", words[2], number);
    });
    if (!result) return Fail(fmt::format("row {}: {}", number, result.error()));
    proto::IdMapEntry& mapping = *import.add_mappings();
    mapping.set_sid(words[2]);
    words[0] == "UID" ? mapping.set_uid(*id) : mapping.set_gid(*id);
  }
  return import;
}

std::vector<Import> SplitImport(const Import& import) {
  std::vector<Import> parts(1);
  int password_count = 0;
  int membership_count = 0;
  for (const Import::User& user : import.users()) {
    if (parts.back().users_size() == identity::kMaxChangeCount ||
        password_count == kMaxPasswordsPerRequest ||
        membership_count + user.groups_size() > identity::kMaxMembershipCount) {
      parts.emplace_back();
      password_count = membership_count = 0;
    }
    *parts.back().add_users() = user;
    password_count += user.fields().has_password() ? 1 : 0;
    membership_count += user.groups_size();
  }
  for (const proto::IdMapEntry& mapping : import.mappings()) {
    if (parts.back().mappings_size() == identity::kMaxChangeCount) parts.emplace_back();
    *parts.back().add_mappings() = mapping;
  }
  return parts;
}

template <Result<Import, std::string> (*Parse)(const std::string&)>
CommandTask ImportFile(Context& context, const std::string& path) {
  const auto text = ReadTextFile(path, kMaxFileSize);
  if (!text) co_return Fail(text.error());
  const auto import = Parse(*text);
  if (!import) co_return FailUsage(fmt::format("cannot import {:?}: {}", path, import.error()));
  const int entry_count = import->users_size() + import->mappings_size();
  if (entry_count == 0) co_return FailUsage(fmt::format("{:?} has nothing to import", path));
  const std::vector<Import> parts = SplitImport(*import);
  std::random_device random;
  const auto draft_id = std::uniform_int_distribution<std::uint64_t>(1)(random);
  for (const bool is_dry_run : {true, false}) {
    for (std::uint32_t index = 0; index < parts.size(); ++index) {
      proto::AdminRequest request;
      Import& part = *request.mutable_identity_import() = parts[index];
      part.set_is_dry_run(is_dry_run);
      part.set_draft_id(draft_id);
      part.set_part_index(index);
      if (auto sent = co_await SendChange(context, std::move(request)); !sent) co_return sent;
    }
  }
  context.is_json ? PrintJson({{"entry_count", entry_count}})
                  : fmt::print("Imported entry_count={}.\n", entry_count);
  co_return {};
}

}  // namespace

void AddUserImportCommand(Command user) {
  Command import = user.AddCommand("import", "Add or update users and their groups from a CSV file",
                                   "godwit user import staff.csv");
  import.AddRequired("FILE", import.SetAction(ImportFile<ParseUsers>),
                     fmt::format("Has a header with columns of {}", fmt::join(kUserColumns, ", ")));
}

void AddIdMapImportCommand(Command id_map) {
  Command import =
      id_map.AddCommand("import", "Add the mappings that Samba's `net idmap dump` prints",
                        "godwit idmap import mappings.txt");
  import.AddRequired("FILE", import.SetAction(ImportFile<ParseMappings>), "'-' is standard input");
}

}  // namespace godwit::cli
