#include <boost/algorithm/hex.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <fmt/format.h>
#include <unistd.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/local_file.h"
#include "apps/godwit/output.h"
#include "persistent/validation.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;
using proto::AdminResponse;

// Each command binds the members that it uses.
struct DatabaseArguments {
  std::string database;
  std::string key;  // For `list`, the prefix.
  std::optional<std::string> value;
  std::vector<std::string> comparisons;
  std::vector<std::string> absent_keys;
  std::vector<std::string> puts;
  std::vector<std::string> deletes;
  bool is_hex = false;
};

// Converts the keys and values of the command line to bytes, and keeps the first error.
class Decoder {
 public:
  explicit Decoder(bool is_hex) : is_hex_(is_hex) {}

  std::string DecodeBytes(const std::string& text) {
    try {
      return is_hex_ ? boost::algorithm::unhex(text) : text;
    } catch (const boost::algorithm::hex_decode_error&) {
      ReportError(text, "pairs of hexadecimal digits");
      return "";
    }
  }

  void DecodeEntry(const std::string& text, auto& entry) {
    const std::size_t separator_index = text.find('=');
    if (separator_index == std::string::npos) return ReportError(text, "KEY=VALUE");
    entry.set_key(DecodeBytes(text.substr(0, separator_index)));
    entry.set_value(DecodeBytes(text.substr(separator_index + 1)));
  }

  const CommandResult& GetResult() const { return result_; }

 private:
  void ReportError(const std::string& text, std::string_view expected) {
    if (result_) result_ = FailUsage(fmt::format("{:?} is invalid; expected {}", text, expected));
  }

  const bool is_hex_;
  CommandResult result_;
};

std::string EncodeBytes(const std::string& bytes, bool is_hex) {
  return is_hex ? boost::algorithm::hex_lower(bytes) : bytes;
}

// The conversion drops invalid sequences.
bool IsUtf8(const std::string& text) { return boost::locale::conv::utf_to_utf<char>(text) == text; }

Result<boost::json::object, Error> BuildJsonEntry(const std::string& key,
                                                  const std::string& value) {
  if (IsUtf8(key) && IsUtf8(value)) return boost::json::object{{"key", key}, {"value", value}};
  return FailUsage(
      fmt::format("key={:?} or its value is not UTF-8; expected --hex with --json", key));
}

CommandTask GetValue(Context& context, const DatabaseArguments& arguments) {
  Decoder decoder(arguments.is_hex);
  AdminRequest request;
  request.mutable_database_get()->set_database(arguments.database);
  request.mutable_database_get()->set_key(decoder.DecodeBytes(arguments.key));
  if (!decoder.GetResult()) co_return decoder.GetResult();
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  if (!response->database_get().has_value()) {
    co_return Fail(
        Error{Status::kObjectNameNotFound,
              fmt::format("database={:?} has no key={:?}", arguments.database, arguments.key)});
  }
  std::string value = EncodeBytes(response->database_get().value(), arguments.is_hex);
  if (context.is_json) co_return BuildJsonEntry(arguments.key, value).map(PrintJson);
  if (isatty(STDOUT_FILENO)) value = EscapeText(value) + "\n";
  co_return WriteBytes(STDOUT_FILENO, value, "standard output");
}

CommandTask PutValue(Context& context, const DatabaseArguments& arguments) {
  Decoder decoder(arguments.is_hex);
  AdminRequest request;
  request.mutable_database_commit()->set_database(arguments.database);
  proto::DatabaseEntry& put = *request.mutable_database_commit()->add_puts();
  put.set_key(decoder.DecodeBytes(arguments.key));
  put.set_value(decoder.DecodeBytes(arguments.value.value_or("")));
  if (!decoder.GetResult()) co_return decoder.GetResult();
  if (!arguments.value) {
    constexpr std::size_t kLimit = persistent::kMaxTransactionSize;
    auto read = ReadBytes(STDIN_FILENO, kLimit + 1, *put.mutable_value(), "standard input");
    if (!read) co_return read;
    if (put.value().size() > kLimit) {
      co_return FailUsage(fmt::format("the value is too large; expected at most {} bytes", kLimit));
    }
  }
  co_return co_await SendChange(context, std::move(request));
}

CommandTask CommitTransaction(Context& context, const DatabaseArguments& arguments) {
  Decoder decoder(arguments.is_hex);
  AdminRequest request;
  proto::DatabaseCommitRequest& commit = *request.mutable_database_commit();
  commit.set_database(arguments.database);
  for (const std::string& text : arguments.comparisons) {
    decoder.DecodeEntry(text, *commit.add_comparisons());
  }
  for (const std::string& key : arguments.absent_keys) {
    commit.add_comparisons()->set_key(decoder.DecodeBytes(key));
  }
  for (const std::string& text : arguments.puts) decoder.DecodeEntry(text, *commit.add_puts());
  for (const std::string& key : arguments.deletes) commit.add_deletes(decoder.DecodeBytes(key));
  if (!decoder.GetResult()) co_return decoder.GetResult();
  co_return co_await SendChange(context, std::move(request));
}

CommandTask DeleteKey(Context& context, const DatabaseArguments& arguments) {
  DatabaseArguments transaction = arguments;
  transaction.deletes = {arguments.key};
  co_return co_await CommitTransaction(context, transaction);
}

CommandTask ListDatabases(Context& context) {
  AdminRequest first_request;
  first_request.mutable_database_names();
  const auto listing = co_await FetchAllPages(
      context, first_request, [](AdminRequest& request, const AdminResponse& response) {
        const auto& page = response.database_names();
        if (page.has_more())
          request.mutable_database_names()->set_start_after(*page.names().rbegin());
        return page.has_more();
      });
  if (!listing) co_return Fail(listing.error());
  const auto& names = listing->database_names().names();
  if (context.is_json) {
    PrintJson(boost::json::array(names.begin(), names.end()));
  } else {
    for (const std::string& name : names) fmt::print("{}\n", EscapeText(name));
  }
  co_return {};
}

CommandResult PrintEntriesJson(const proto::DatabaseListResponse& listing, bool is_hex) {
  boost::json::array entries;
  for (const proto::DatabaseEntry& entry : listing.entries()) {
    auto object =
        BuildJsonEntry(EncodeBytes(entry.key(), is_hex), EncodeBytes(entry.value(), is_hex));
    if (!object) return Fail(object.error());
    entries.push_back(std::move(*object));
  }
  PrintJson(entries);
  return {};
}

CommandTask ListEntries(Context& context, const DatabaseArguments& arguments) {
  if (arguments.database.empty() && arguments.key.empty())
    co_return co_await ListDatabases(context);
  Decoder decoder(arguments.is_hex);
  AdminRequest first_request;
  first_request.mutable_database_list()->set_database(arguments.database);
  first_request.mutable_database_list()->set_prefix(decoder.DecodeBytes(arguments.key));
  if (!decoder.GetResult()) co_return decoder.GetResult();
  const auto listing = co_await FetchAllPages(
      context, first_request, [](AdminRequest& request, const AdminResponse& response) {
        const auto& page = response.database_list();
        if (!page.has_more()) return false;
        request.mutable_database_list()->set_start_after(page.entries().rbegin()->key());
        return true;
      });
  if (!listing) co_return Fail(listing.error());
  if (context.is_json) co_return PrintEntriesJson(listing->database_list(), arguments.is_hex);
  Table table = {{"KEY", "VALUE"}};
  for (const proto::DatabaseEntry& entry : listing->database_list().entries()) {
    table.push_back(
        {EncodeBytes(entry.key(), arguments.is_hex), EncodeBytes(entry.value(), arguments.is_hex)});
  }
  PrintTable(std::move(table));
  co_return {};
}

DatabaseArguments& SetDatabaseAction(Command command,
                                     CommandTask (*run)(Context&, const DatabaseArguments&)) {
  DatabaseArguments& arguments = command.SetAction(run);
  command.AddOption("DATABASE", arguments.database, "A database exists from its first write",
                    /*is_required=*/run != ListEntries);
  command.AddFlag("--hex", arguments.is_hex,
                  "Keys and values are hexadecimal, except on standard input");
  return arguments;
}

void AddTransactionCommand(Command database) {
  Command command = database.AddCommand(
      "transaction", "Apply all puts and deletes if every comparison holds, and otherwise none",
      "godwit db transaction settings --compare version=1 --put version=2 --delete legacy\n"
      "godwit db transaction settings --absent owner --put owner=alice");
  DatabaseArguments& arguments = SetDatabaseAction(command, CommitTransaction);
  command.AddOption("--compare KEY=VALUE", arguments.comparisons, "Expect this value");
  command.AddOption("--absent KEY", arguments.absent_keys, "Expect that the key is absent");
  command.AddOption("--put KEY=VALUE", arguments.puts, "Store a value");
  command.AddOption("--delete KEY", arguments.deletes, "Delete a key");
}

}  // namespace

void AddDatabaseCommands(Command root) {
  Command database = root.AddCommand("db", "Read and change the replicated databases");

  Command get = database.AddCommand("get", "Print a value; its exact bytes, except on a terminal",
                                    "godwit db get settings color");
  get.AddRequired("KEY", SetDatabaseAction(get, GetValue).key, "The key");

  Command put = database.AddCommand("put", "Store a value",
                                    "godwit db put settings color blue\n"
                                    "godwit db put settings logo < logo.png");
  DatabaseArguments& put_arguments = SetDatabaseAction(put, PutValue);
  put.AddRequired("KEY", put_arguments.key, "The key");
  put.AddOption("VALUE", put_arguments.value, "Read from standard input if omitted");

  // One key only: in a positional list, CLI11 would read the key "[a,b]" as "a" and "b".
  Command remove = database.AddCommand("delete", "Delete a key; an absent key is not an error",
                                       "godwit db delete settings color");
  remove.AddRequired("KEY", SetDatabaseAction(remove, DeleteKey).key, "The key");

  Command list = database.AddCommand("list", "List the databases, or the entries of one",
                                     "godwit db list\ngodwit db list settings --prefix print/");
  list.AddOption("--prefix PREFIX", SetDatabaseAction(list, ListEntries).key,
                 "Only the keys that begin with PREFIX");

  AddTransactionCommand(database);
  AddBackupCommands(database);
}

}  // namespace godwit::cli
