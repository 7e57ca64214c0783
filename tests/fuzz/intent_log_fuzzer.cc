// Parses an intent log whose batches have valid checksums and any content, or are damaged. A
// snapshot of what is accepted must have the same content.

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/stubs/logging.h>
#include <xxhash.h>

#include "base/check.h"
#include "base/wire_structure.h"
#include "intent_log/log_file.h"

namespace godwit::intent_log {
namespace {

void AppendFrame(std::string& file, std::uint64_t epoch, const std::string& batch) {
  const std::string frame =
      std::string(GetBytes(Le64(epoch))).append(GetBytes(ToLe32(batch.size()))).append(batch);
  AppendStructure(file, Le64(XXH3_64bits_withSeed(frame.data(), frame.size(), file.size())));
  file += frame;
}

void CheckLog(FuzzedDataProvider& input) {
  std::string file;
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool() && file.size() < kMinSegmentSize) file.resize(kMinSegmentSize, '\xff');
    const auto epoch = input.ConsumeIntegralInRange<std::uint64_t>(0, 2);
    const std::string bytes = input.ConsumeRandomLengthString();
    if (input.ConsumeBool()) {
      file += bytes;
    } else {
      AppendFrame(file, epoch, "\x08\x01" + bytes);  // Its first field is the format version.
    }
  }
  const auto content = ParseLogFile(file);
  if (!content) return;
  wire::Batch snapshot = content->EncodeSnapshot();
  snapshot.set_format_version(1);
  file.clear();
  AppendFrame(file, 1, snapshot.SerializeAsString());
  const LogContent copy = ParseLogFile(file).value();
  GODWIT_CHECK(std::ranges::equal(copy.intents, content->intents) &&
                   std::ranges::equal(copy.tombstones, content->tombstones),
               "a snapshot differs from its log");
}

}  // namespace
}  // namespace godwit::intent_log

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  godwit::intent_log::CheckLog(input);
  return 0;
}
