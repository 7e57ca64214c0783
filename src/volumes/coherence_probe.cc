#include "volumes/coherence_probe.h"

#include <algorithm>

#include "file_store/descriptor_signature.h"

namespace godwit::files {
namespace {

using std::errc;
using Finding = CoherenceProbe::Finding;

constexpr char kDataName[] = "data";
constexpr char kIdleName[] = "idle";
constexpr char kUnflushedName[] = "unflushed";
constexpr char kAttributeKey[] = "user.godwit.probe";
// The partner creates these after each change that has succeeded. One of release 0.4.0 makes none.
constexpr char kTruncatedName[] = "truncated";
constexpr char kAttributeChangedName[] = "attribute_changed";
constexpr std::uint64_t kTruncatedSize = 3;
// Unaligned, like a client's writes.
constexpr std::uint64_t kOffset = 1;

// Most rounds keep the size, because a changed size alone invalidates some caches.
std::string GetContent(std::uint32_t round) {
  return std::string(7 + round / 3 * 4096, static_cast<char>('a' + round));
}

std::string GetName(std::uint32_t round) { return std::to_string(round); }

SystemResult<bool> HasName(FileSystem& file_system, Descriptor directory, const std::string& name) {
  const auto metadata = file_system.GetMetadataAt(directory, name);
  if (metadata || metadata.error() == errc::no_such_file_or_directory) return metadata.has_value();
  return Fail(metadata.error());
}

SystemResult<bool> HasContent(FileSystem& file_system, Descriptor file, const std::string& expected,
                              Coherence coherence) {
  std::string actual(expected.size(), '\0');
  return file_system.ReadFile(file, kOffset, actual, coherence).map([&](std::size_t) {
    return actual == expected;
  });
}

}  // namespace

SystemResult<Finding> CoherenceProbe::RunRound(FileSystem& file_system, std::uint32_t round,
                                               FlushTest* flush_test) {
  SystemResult<Finding> finding;
  if (round == 0) finding = CreateFiles(file_system).map([] { return Finding(); });
  if (finding && round <= 1) {
    const SystemResult<> opened = OpenFiles(file_system);
    if (!opened && opened.error() == errc::no_such_file_or_directory && round == 1) {
      return "does not see a new directory: the nodes mount different storage, or this mount "
             "caches names";
    }
    if (!opened) return Fail(opened.error());
  }
  const auto is_testing_flush = [&] {
    return flush_test != nullptr && flush_test->write_count == round && !flush_test->needs_flush &&
           io_mode_ == IoMode::kDirect;
  };
  if (finding && round > 0 && is_testing_flush()) {
    const SystemResult<bool> is_current = HasUnflushedContent(file_system, round - 1);
    flush_test->needs_flush = is_current == false;
    if (!is_current) flush_test->write_count = 0;
  }
  if (finding && round > 0) finding = CheckData(file_system, round);
  if (finding && !*finding && round > 0) finding = CheckNames(file_system, round);
  if (finding && !*finding) finding = TestIdleWriter(file_system, round);
  if (!finding || *finding || round == kLastRound) return finding;
  return MakeChanges(file_system, round).map([&] {
    if (is_testing_flush() && WriteUnflushedContent(file_system, round)) ++flush_test->write_count;
    return Finding();
  });
}

void CoherenceProbe::CloseFile(FileSystem& file_system) {
  for (OwnedDescriptor* file : {&file_, &idle_writer_, &unflushed_file_}) {
    if (file->IsOpen()) std::ignore = file_system.CloseFile(file->Release());
  }
}

void CoherenceProbe::RemoveFiles(FileSystem& file_system) {
  CloseFile(file_system);
  if (!directory_.IsOpen()) return;
  for (const DirectoryEntry& entry :
       file_system.ListDirectory(*directory_).value_or(std::vector<DirectoryEntry>())) {
    std::ignore = file_system.UnlinkFile(*directory_, entry.name);
  }
  std::ignore = file_system.RemoveDirectory(root_, name_);
}

SystemResult<> CoherenceProbe::CreateFiles(FileSystem& file_system) {
  return SignEarlierDescriptor(file_system, root_)
      .and_then([&] { return file_system.CreateDirectory(root_, name_, 0700); })
      .and_then([&] { return file_system.OpenFile(root_, name_, OpenMode::kPath); })
      .and_then([&](Descriptor directory) {
        directory_ = OwnedDescriptor(closer_, directory);
        return file_system.CreateFile(directory, kDataName, 0600);
      })
      .and_then([&](Descriptor created) {
        ScopedDescriptor file(file_system, created);
        return file_system.WriteFile(*file, 0, "--").and_then([&] { return file.Close(); });
      });
}

SystemResult<> CoherenceProbe::OpenFiles(FileSystem& file_system) {
  if (!directory_.IsOpen()) {
    const auto directory = file_system.OpenFile(root_, name_, OpenMode::kPath);
    if (!directory) return Fail(directory.error());
    directory_ = OwnedDescriptor(closer_, *directory);
  }
  return SelectUncachedIoMode(file_system, *directory_, kDataName, IoMode::kDirect)
      .and_then([&](IoMode io_mode) {
        io_mode_ = io_mode;
        return file_system.OpenFile(*directory_, kDataName, OpenMode::kReadWrite, io_mode);
      })
      .map([&](Descriptor file) { file_ = OwnedDescriptor(closer_, file); });
}

SystemResult<Finding> CoherenceProbe::CheckData(FileSystem& file_system, std::uint32_t round) {
  const std::string expected = GetContent(round - 1);
  // The read comes first, because any other call could refresh the cache.
  auto is_current = HasContent(file_system, *file_, expected, Coherence::kEnforced);
  if (!is_current) return Fail(is_current.error());
  if (!*is_current) {
    return io_mode_ == IoMode::kDirect
               ? "read outdated data: a mount caches file data and ignores O_DIRECT"
               : "read outdated data: a mount caches file data and rejects unaligned O_DIRECT "
                 "transfers";
  }
  const auto metadata = file_system.GetMetadataAt(*directory_, kDataName);
  if (!metadata) return Fail(metadata.error());
  if (metadata->size != kOffset + expected.size())
    return "read an outdated size: a mount caches attributes and does not revalidate them";
  if (io_mode_ != IoMode::kDirect) return Finding();

  is_current = HasCachedContent(file_system, round - 1);
  return is_current.map([](bool is_equal) -> Finding {
    if (is_equal) return std::nullopt;
    return "read outdated data after opening the file again: a mount lacks close-to-open "
           "consistency";
  });
}

// Reads through the host's cache, as a descriptor does that the storage has refused direct I/O.
SystemResult<bool> CoherenceProbe::HasCachedContent(FileSystem& file_system, std::uint32_t round) {
  return file_system.OpenFile(*directory_, kDataName, OpenMode::kRead)
      .and_then([&](Descriptor opened) {
        const ScopedDescriptor file(file_system, opened);
        return file_system.DiscardCachedData(*file).and_then(
            [&] { return HasContent(file_system, *file, GetContent(round), Coherence::kSkipped); });
      });
}

SystemResult<Finding> CoherenceProbe::CheckNames(FileSystem& file_system, std::uint32_t round) {
  const auto has_new_name = HasName(file_system, *directory_, GetName(round - 1));
  if (!has_new_name) return Fail(has_new_name.error());
  if (!*has_new_name)
    return "does not see a new name: this mount caches missing names (on NFS, use "
           "lookupcache=none)";
  if (round >= 2) {
    // Unlike a stat, this lookup accepts a cached name without reading its attributes.
    const auto removed = file_system.OpenFile(*directory_, GetName(round - 2), OpenMode::kPath);
    if (removed) {
      std::ignore = file_system.CloseFile(*removed);
      return "still sees a removed name: this mount caches names (on NFS, use lookupcache=none)";
    }
    if (removed.error() != errc::no_such_file_or_directory) return Fail(removed.error());
  }
  return file_system.ListDirectory(*directory_).map([&](const auto& entries) -> Finding {
    if (std::ranges::count(entries, GetName(round - 1), &DirectoryEntry::name) != 0)
      return std::nullopt;
    return "listed a directory without a new name: this mount caches directories";
  });
}

// The partner shortens a file that the initiator has written and keeps open, and changes one of its
// extended attributes.
SystemResult<Finding> CoherenceProbe::TestIdleWriter(FileSystem& file_system, std::uint32_t round) {
  if (round == kLastRound - 3) return OpenIdleWriter(file_system).map([] { return Finding(); });
  if (round == kLastRound - 2) ChangeIdleWritersFile(file_system);
  return round == kLastRound - 1 ? CheckIdleWriter(file_system) : Finding();
}

SystemResult<> CoherenceProbe::OpenIdleWriter(FileSystem& file_system) {
  const auto file = file_system.CreateFile(*directory_, kIdleName, 0600, io_mode_);
  if (!file) return Fail(file.error());
  idle_writer_ = OwnedDescriptor(closer_, *file);
  // The storage need not have extended attributes. The read fills the cache.
  if (file_system.WriteExtendedAttribute(*file, "", kAttributeKey, "old"))
    std::ignore = file_system.ReadExtendedAttribute(*file, "", kAttributeKey);
  return file_system.WriteFile(*file, 0, GetContent(0));
}

void CoherenceProbe::ChangeIdleWritersFile(FileSystem& file_system) {
  const auto opened = file_system.OpenFile(*directory_, kIdleName, OpenMode::kReadWrite, io_mode_);
  if (!opened) return;
  const ScopedDescriptor file(file_system, *opened);
  const auto report_change = [&](const char* name) {
    if (const auto marker = file_system.CreateFile(*directory_, name, 0600))
      std::ignore = file_system.CloseFile(*marker);
  };
  if (file_system.WriteExtendedAttribute(*file, "", kAttributeKey, "new"))
    report_change(kAttributeChangedName);
  if (file_system.TruncateFile(*file, kTruncatedSize) && file_system.SyncFile(*file))
    report_change(kTruncatedName);
}

SystemResult<Finding> CoherenceProbe::CheckIdleWriter(FileSystem& file_system) {
  // Only on NFS does a node read the metadata first, which can refresh a cache of attributes.
  auto value = file_system.ReadExtendedAttribute(*idle_writer_, "", kAttributeKey);
  const auto cached_metadata = file_system.GetMetadata(*idle_writer_, Coherence::kSkipped);
  const auto metadata = file_system.GetMetadata(*idle_writer_);
  if (!metadata) return Fail(metadata.error());
  if (HasName(file_system, *directory_, kAttributeChangedName) == true) {
    if (cached_metadata && cached_metadata->has_cached_attributes)
      value = file_system.ReadExtendedAttribute(*idle_writer_, "", kAttributeKey);
    if (!value) return Fail(value.error());
    if (*value != "new") return "read an outdated extended attribute: this mount caches them";
  }
  if (metadata->size != kTruncatedSize && HasName(file_system, *directory_, kTruncatedName) == true)
    return "does not see a truncation: this mount keeps the size that its own writer has left";
  return Finding();
}

// Round r creates the name r and removes the name r - 1.
SystemResult<> CoherenceProbe::MakeChanges(FileSystem& file_system, std::uint32_t round) {
  return file_system.CreateFile(*directory_, GetName(round), 0600)
      .and_then([&](Descriptor file) { return file_system.CloseFile(file); })
      .and_then([&] {
        return round == 0 ? SystemResult<>()
                          : file_system.UnlinkFile(*directory_, GetName(round - 1));
      })
      // These fill the caches.
      .and_then([&] { return HasName(file_system, *directory_, GetName(round)); })
      .and_then([&](bool) { return HasName(file_system, *directory_, GetName(round + 1)); })
      .and_then([&](bool) { return file_system.ListDirectory(*directory_); })
      // The write is last, so that a cache that delays writes has had no time to send it.
      .and_then([&](const auto&) { return WriteContent(file_system, round); });
}

SystemResult<> CoherenceProbe::WriteContent(FileSystem& file_system, std::uint32_t round) {
  const auto written = file_system.WriteFile(*file_, kOffset, GetContent(round));
  if (io_mode_ != IoMode::kDirect || written != Fail(errc::invalid_argument)) return written;
  // GlusterFS answers an unaligned direct read from its cache, and rejects only the write.
  io_mode_ = IoMode::kBuffered;
  return file_system.ReopenFile(*file_, OpenMode::kReadWrite, io_mode_).and_then([&] {
    return WriteContent(file_system, round);
  });
}

SystemResult<bool> CoherenceProbe::HasUnflushedContent(FileSystem& file_system,
                                                       std::uint32_t round) {
  if (!unflushed_file_.IsOpen()) {
    const auto file =
        file_system.OpenFile(*directory_, kUnflushedName, OpenMode::kReadWrite, io_mode_);
    if (!file) return Fail(file.error());
    unflushed_file_ = OwnedDescriptor(closer_, *file);
  }
  return HasContent(file_system, *unflushed_file_, GetContent(round), Coherence::kEnforced);
}

SystemResult<> CoherenceProbe::WriteUnflushedContent(FileSystem& file_system, std::uint32_t round) {
  if (round == 0) {
    const auto file = file_system.CreateFile(*directory_, kUnflushedName, 0600, io_mode_);
    if (!file) return Fail(file.error());
    unflushed_file_ = OwnedDescriptor(closer_, *file);
  }
  const SystemResult<> written =
      file_system.WriteFile(*unflushed_file_, kOffset, GetContent(round), Coherence::kSkipped);
  return file_system.SkipPublishing(*unflushed_file_).and_then([&] { return written; });
}

}  // namespace godwit::files
