#include "persistent/batch.h"

#include <boost/endian/conversion.hpp>
#include <fmt/format.h>

namespace godwit::persistent {

TransactionId DecodeTransactionId(std::string_view id) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(id.data());
  return {boost::endian::load_big_u64(bytes),
          boost::endian::load_big_u64(bytes + sizeof(std::uint64_t))};
}

Batch::Outcome BuildOutcome(TransactionId id, Status status) {
  Batch::Outcome outcome;
  outcome.set_id_high(id.first);
  outcome.set_id_low(id.second);
  outcome.set_status(static_cast<std::uint32_t>(status));
  return outcome;
}

Result<Batch, std::string> DecodeBatch(const std::string& payload) {
  Batch batch;
  if (!batch.ParseFromString(payload)) return Fail(std::string("contains a malformed batch"));
  if (batch.format_version() != kBatchFormatVersion) {
    return Fail(fmt::format("contains a batch with format_version={}; expected format_version={}",
                            batch.format_version(), kBatchFormatVersion));
  }
  return batch;
}

}  // namespace godwit::persistent
