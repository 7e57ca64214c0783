#include "platform/storage/sqlite_replica.h"

#include <algorithm>

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

using persistent::Batch;

// Each transaction is synced, because a power loss must not remove the proof of a rollback.
constexpr const char* kSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  PRAGMA journal_mode = WAL;
)";

// The file's user_version, which is 0 in a new file. It covers kSchema and the store's checksum.
// Version 1 lacks the table last_view, and versions 1 and 2 lack node_modes.
constexpr std::uint64_t kFormatVersion = 3;

constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS outcomes (sequence_number INTEGER PRIMARY KEY, id_high, id_low, status);
  CREATE TABLE IF NOT EXISTS position (id INTEGER PRIMARY KEY, log_index, writer, log_size, checksum);
  CREATE TABLE IF NOT EXISTS last_view (id INTEGER PRIMARY KEY, cluster_id, generation, incarnation);
  CREATE TABLE IF NOT EXISTS node_modes (node_id INTEGER PRIMARY KEY, mode);
)";

// Methods return false after an error, which sqlite3_errmsg describes.
class Statement {
 public:
  Statement(sqlite3* database, const char* sql) {
    sqlite3_prepare_v2(database, sql, -1, &statement_, nullptr);
  }
  Statement(const Statement&) = delete;
  Statement& operator=(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  bool ExecuteWith(const auto&... parameters) {
    if (statement_ == nullptr) return false;
    [[maybe_unused]] int index = 0;
    (BindParameter(++index, parameters), ...);
    sqlite3_step(statement_);
    return sqlite3_reset(statement_) == SQLITE_OK;
  }

  bool VisitRows(const auto& visitor) {
    if (statement_ == nullptr) return false;
    while (sqlite3_step(statement_) == SQLITE_ROW) visitor(*this);
    return sqlite3_reset(statement_) == SQLITE_OK;
  }

  std::uint64_t GetInteger(int column) const { return sqlite3_column_int64(statement_, column); }

  std::string GetBytes(int column) const {
    const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
    return {data, data + sqlite3_column_bytes(statement_, column)};
  }

 private:
  void BindParameter(int index, std::uint64_t value) {
    sqlite3_bind_int64(statement_, index, static_cast<sqlite3_int64>(value));
  }

  void BindParameter(int index, const std::string& value) {
    sqlite3_bind_blob64(statement_, index, value.data(), value.size(), SQLITE_STATIC);
  }

  sqlite3_stmt* statement_ = nullptr;
};

// The daemon's umask is 0, so std::filesystem would let every user write to them.
void CreatePrivateDirectories(const std::filesystem::path& directory) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& name : directory) mkdir((prefix /= name).c_str(), 0700);
}

Result<void, std::string> PrepareSchema(sqlite3* database) {
  const auto execute_script = [database](const std::string& sql) {
    return sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK;
  };
  std::uint64_t version = 0;
  const auto set_version = [&](const Statement& row) { version = row.GetInteger(0); };
  if (!execute_script(kSettings) ||
      !Statement(database, "PRAGMA user_version").VisitRows(set_version)) {
    return Fail(std::string(sqlite3_errmsg(database)));
  }
  if (version == kFormatVersion) return {};
  if (version > kFormatVersion) {
    return Fail(fmt::format("format_version={} is unknown; expected format_version<={}", version,
                            kFormatVersion));
  }
  if (execute_script(fmt::format("{} PRAGMA user_version = {}", kSchema, kFormatVersion)))
    return {};
  return Fail(std::string(sqlite3_errmsg(database)));
}

bool WriteEntries(sqlite3* database, std::span<const persistent::BatchPointer> batches) {
  Statement erase_range(database, "DELETE FROM entries WHERE key >= ?");
  Statement erase(database, "DELETE FROM entries WHERE key = ?");
  Statement put(database, "REPLACE INTO entries VALUES (?, ?)");
  for (const persistent::BatchPointer& batch : batches) {
    if (batch->has_erase_from() && !erase_range.ExecuteWith(batch->erase_from())) return false;
    for (const Batch::Mutation& mutation : batch->mutations()) {
      const bool is_written = mutation.has_value()
                                  ? put.ExecuteWith(mutation.key(), mutation.value())
                                  : erase.ExecuteWith(mutation.key());
      if (!is_written) return false;
    }
  }
  return true;
}

bool WriteOutcomes(sqlite3* database, std::span<const persistent::BatchPointer> batches) {
  Statement insert(database, "INSERT INTO outcomes VALUES (NULL, ?, ?, ?)");
  Statement erase(database,
                  "DELETE FROM outcomes WHERE sequence_number <= "
                  "(SELECT max(sequence_number) FROM outcomes) - ?");
  for (const persistent::BatchPointer& batch : batches) {
    for (const Batch::Outcome& outcome : batch->outcomes()) {
      if (!insert.ExecuteWith(outcome.id_high(), outcome.id_low(), outcome.status())) return false;
    }
    if (!erase.ExecuteWith(persistent::GetRetainedOutcomeCount(*batch))) return false;
  }
  return true;
}

bool WriteNodeModes(sqlite3* database, const cluster_log::NodeModes& modes) {
  Statement insert(database, "INSERT INTO node_modes VALUES (?, ?)");
  return Statement(database, "DELETE FROM node_modes").ExecuteWith() &&
         std::ranges::all_of(modes, [&](const auto& entry) {
           return insert.ExecuteWith(ToInteger(entry.first), ToInteger(entry.second));
         });
}

}  // namespace

SqliteReplica::SqliteReplica(const std::filesystem::path& state_directory)
    : path_(state_directory / "replica.sqlite"), database_(nullptr, sqlite3_close) {}

bool SqliteReplica::Exists() const { return access(path_.c_str(), F_OK) == 0; }

Result<persistent::Replica::Image, std::string> SqliteReplica::LoadImage() {
  if (auto opened = OpenDatabase(); !opened) return Fail(opened.error());
  Image image;
  const auto add_entry = [&](const Statement& row) {
    Batch::Mutation& mutation = *image.contents.add_mutations();
    mutation.set_key(row.GetBytes(0));
    mutation.set_value(row.GetBytes(1));
  };
  const auto add_outcome = [&](const Statement& row) {
    *image.contents.add_outcomes() = persistent::BuildOutcome(
        {row.GetInteger(1), row.GetInteger(2)}, static_cast<Status>(row.GetInteger(3)));
  };
  const auto set_position = [&](const Statement& row) {
    Batch::Position& position = *image.contents.mutable_position();
    position.set_index(row.GetInteger(1));
    position.set_writer(row.GetInteger(2));
    position.set_log_size(row.GetInteger(3));
    image.checksum = row.GetInteger(4);
  };
  const auto set_last_view = [&](const Statement& row) {
    image.last_view = {row.GetInteger(1), Generation{row.GetInteger(2)},
                       Incarnation{row.GetInteger(3)}};
  };
  const auto add_mode = [&](const Statement& row) {
    image.last_view.modes.emplace(static_cast<NodeId>(row.GetInteger(0)),
                                  static_cast<cluster_log::NodeMode>(row.GetInteger(1)));
  };
  sqlite3* const database = database_.get();
  if (Statement(database, "SELECT * FROM last_view").VisitRows(set_last_view) &&
      Statement(database, "SELECT * FROM node_modes").VisitRows(add_mode) &&
      Statement(database, "SELECT * FROM entries").VisitRows(add_entry) &&
      Statement(database, "SELECT * FROM outcomes ORDER BY sequence_number")
          .VisitRows(add_outcome) &&
      Statement(database, "SELECT * FROM position").VisitRows(set_position)) {
    image.contents.set_retained_outcome_count(image.contents.outcomes_size());
    return image;
  }
  return Fail(DescribeError(sqlite3_errmsg(database)));
}

Result<void, std::string> SqliteReplica::DiscardImage() {
  database_.reset();
  for (const std::string& path : {path_.native() + "-wal", path_.native()}) {
    std::error_code error;
    std::filesystem::remove(path, error);
    if (error) return Fail(DescribeError(error.message()));
  }
  return OpenDatabase();
}

Result<void, std::string> SqliteReplica::StoreLastView(persistent::LastView last_view) {
  sqlite3* const database = database_.get();
  return RunTransaction([&] {
    return Statement(database, "REPLACE INTO last_view VALUES (0, ?, ?, ?)")
               .ExecuteWith(last_view.cluster_id.value(), ToInteger(last_view.generation),
                            ToInteger(last_view.incarnation)) &&
           WriteNodeModes(database, last_view.modes);
  });
}

Result<void, std::string> SqliteReplica::ApplyBatches(
    std::span<const persistent::BatchPointer> batches, std::uint64_t checksum) {
  sqlite3* const database = database_.get();
  const Batch::Position& position = batches.back()->position();
  return RunTransaction([&] {
    return WriteEntries(database, batches) && WriteOutcomes(database, batches) &&
           Statement(database, "REPLACE INTO position VALUES (0, ?, ?, ?, ?)")
               .ExecuteWith(position.index(), position.writer(), position.log_size(), checksum);
  });
}

Result<void, std::string> SqliteReplica::RunTransaction(absl::FunctionRef<bool()> write) {
  sqlite3* const database = database_.get();
  if (Statement(database, "BEGIN").ExecuteWith() && write() &&
      Statement(database, "COMMIT").ExecuteWith()) {
    return {};
  }
  std::string message = DescribeError(sqlite3_errmsg(database));
  database_.reset();  // Rolls the transaction back.
  return Fail(std::move(message));
}

Result<void, std::string> SqliteReplica::OpenDatabase() {
  // The file has password verifiers. SQLite gives its write-ahead log the same mode.
  CreatePrivateDirectories(path_.parent_path());
  const int descriptor = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return Fail(DescribeError(DescribeErrno()));
  close(descriptor);

  sqlite3* database = nullptr;
  const int status = sqlite3_open_v2(path_.c_str(), &database, SQLITE_OPEN_READWRITE, nullptr);
  database_.reset(database);
  if (status != SQLITE_OK) return Fail(DescribeError(sqlite3_errmsg(database)));
  constexpr int kProgressInstructionCount = 1000;
  const auto count_progress = [](void* replica) {
    ++static_cast<SqliteReplica*>(replica)->progress_count_;
    return 0;
  };
  sqlite3_progress_handler(database, kProgressInstructionCount, count_progress, this);
  return PrepareSchema(database).map_error(
      [this](const std::string& cause) { return DescribeError(cause); });
}

std::string SqliteReplica::DescribeError(std::string_view cause) const {
  return fmt::format("{:?}: {}", path_.native(), cause);
}

}  // namespace godwit::platform
