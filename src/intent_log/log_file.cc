#include "intent_log/log_file.h"

#include <cstring>

#include <boost/endian/arithmetic.hpp>
#include <xxhash.h>

#include "intent_log/log_directory.h"

namespace godwit::intent_log {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

struct Header {
  boost::endian::little_uint64_t checksum;
  boost::endian::little_uint64_t epoch;
  boost::endian::little_uint32_t batch_size;
};

std::uint64_t GetSegmentSize(int index) { return kMinSegmentSize << (index / 2); }

std::uint64_t GetSegmentOffset(int index) {
  return (2 + (index % 2)) * GetSegmentSize(index) - (2 * kMinSegmentSize);
}

std::uint64_t ComputeChecksum(std::string_view frame, std::uint64_t offset) {
  frame.remove_prefix(sizeof(Header::checksum));
  return XXH3_64bits_withSeed(frame.data(), frame.size(), offset);
}

struct Frame {
  std::uint64_t epoch = 0;
  std::uint64_t end_offset = 0;
  wire::Batch batch;
};

std::optional<Frame> ParseFrame(std::string_view data, std::uint64_t offset) {
  Header header;
  if (offset + sizeof(header) > data.size()) return std::nullopt;
  std::memcpy(&header, data.data() + offset, sizeof(header));
  Frame frame{header.epoch, offset + sizeof(header) + header.batch_size};
  if (frame.end_offset > data.size()) return std::nullopt;
  const std::string_view bytes = data.substr(offset, frame.end_offset - offset);
  if (header.checksum != ComputeChecksum(bytes, offset) ||
      !frame.batch.ParseFromString(std::string(bytes.substr(sizeof(header))))) {
    return std::nullopt;
  }
  return frame;
}

}  // namespace

SystemResult<LogContent> ParseLogFile(std::string_view data) {
  std::optional<Frame> frame;
  for (int index = 0; GetSegmentOffset(index) < data.size(); ++index) {
    auto snapshot = ParseFrame(data, GetSegmentOffset(index));
    if (snapshot && (!frame || snapshot->epoch > frame->epoch)) frame = std::move(snapshot);
  }
  LogContent content;
  if (!frame) return content;
  if (frame->batch.format_version() != kFormatVersion) return Fail(std::errc::not_supported);
  for (const std::uint64_t epoch = frame->epoch; frame && frame->epoch == epoch;
       frame = ParseFrame(data, frame->end_offset)) {
    content.ApplyBatch(frame->batch);
  }
  return content;
}

SystemResult<> LogFile::Reserve(FileSystem& file_system, std::size_t snapshot_size) {
  while (segment_count_ == 0 || GetReservedSize() < snapshot_size) {
    if (segment_count_ == 0) {
      if (const auto created = CreateFile(file_system); !created) return created;
    }
    const std::uint64_t offset = GetSegmentOffset(segment_count_);
    // Storage can keep zeros as a hole.
    const std::string filler(2 * GetSegmentSize(segment_count_), '\xff');
    if (const auto filled = WriteAndSync(file_system, offset, filler); !filled) {
      // A partial extension would keep the volume's last free blocks.
      std::ignore = OpenLogFile(file_system, cluster_directory_, name_, OpenMode::kWrite)
                        .and_then([&](const ScopedDescriptor& file) {
                          return file_system.TruncateFile(*file, offset);
                        });
      return filled;
    }
    segment_count_ += 2;
  }
  return {};
}

std::size_t LogFile::GetReservedSize() const {
  return segment_count_ == 0 ? 0 : GetSegmentSize(segment_count_ - 1) / 2;
}

bool LogFile::CanAppend(const wire::Batch& batch) const {
  if (!end_offset_) return false;
  const std::uint64_t reserve = batch.intents().empty() ? 0 : GetSegmentSize(current_segment_) / 4;
  return *end_offset_ + sizeof(Header) + batch.ByteSizeLong() + reserve <=
         GetSegmentOffset(current_segment_ + 1);
}

SystemResult<> LogFile::AppendBatch(FileSystem& file_system, const wire::Batch& batch) {
  return WriteBatch(file_system, end_offset_.value(), batch);
}

SystemResult<> LogFile::WriteSnapshot(FileSystem& file_system, wire::Batch snapshot) {
  snapshot.set_format_version(kFormatVersion);
  const int index = segment_count_ - (current_segment_ == segment_count_ - 2 ? 1 : 2);
  if (index < 0 || sizeof(Header) + snapshot.ByteSizeLong() > GetSegmentSize(index))
    return Fail(std::errc::no_space_on_device);
  // A snapshot whose write has failed can be durable, so its epoch is not used again.
  ++epoch_;
  return WriteBatch(file_system, GetSegmentOffset(index), snapshot).map([&] {
    current_segment_ = index;
  });
}

// A file that an earlier attempt has left is replaced, because the sync of its name has failed.
SystemResult<> LogFile::CreateFile(FileSystem& file_system) {
  return CreateLogDirectory(file_system, cluster_directory_)
      .and_then([&](const ScopedDescriptor& directory) {
        std::ignore = file_system.UnlinkFile(*directory, name_);
        return file_system.CreateFile(*directory, name_, 0600).and_then([&](Descriptor file) {
          std::ignore = file_system.CloseFile(file);  // Nothing was written.
          return file_system.SyncFile(*directory);
        });
      });
}

SystemResult<> LogFile::WriteBatch(FileSystem& file_system, std::uint64_t offset,
                                   const wire::Batch& batch) {
  std::string frame(sizeof(Header), '\0');
  batch.AppendToString(&frame);
  Header header{0, epoch_, static_cast<std::uint32_t>(frame.size() - sizeof(Header))};
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = ComputeChecksum(frame, offset);
  std::memcpy(frame.data(), &header, sizeof(header));
  end_offset_.reset();
  return WriteAndSync(file_system, offset, frame).map([&] { end_offset_ = offset + frame.size(); });
}

SystemResult<> LogFile::WriteAndSync(FileSystem& file_system, std::uint64_t offset,
                                     std::string_view data) {
  if (!descriptor_) {
    auto file = OpenLogFile(file_system, cluster_directory_, name_, OpenMode::kWrite);
    if (!file) return Fail(file.error());
    descriptor_ = file->Release();
  }
  const auto written =
      file_system.WriteFile(*descriptor_, offset, data, Coherence::kSkipped).and_then([&] {
        return file_system.SyncFile(*descriptor_);
      });
  // The descriptor can belong to a mount that has been replaced.
  if (!written) std::ignore = file_system.CloseFile(*std::exchange(descriptor_, std::nullopt));
  return written;
}

}  // namespace godwit::intent_log
