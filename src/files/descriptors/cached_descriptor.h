#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "file_store/owned_descriptor.h"
#include "file_store/write_checksums.h"
#include "records/record_key.h"

namespace godwit::files {

struct Handle;

// A handle's entry in the DescriptorCache. It is linked while it is not pinned.
struct CachedDescriptor
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  CachedDescriptor(Handle& owner, OwnedDescriptor opened, std::uint64_t opened_device,
                   records::RecordKey key)
      : handle(owner), descriptor(std::move(opened)), device(opened_device), file(key) {}

  bool IsDirty() const { return synced_write_count < write_count; }

  Handle& handle;
  OwnedDescriptor descriptor;  // An alias if the handle only reads; see SharedDescriptors.
  std::uint64_t device;
  records::RecordKey file;
  boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      index_hook;
  std::uint64_t write_count = 0;
  std::uint64_t synced_write_count = 0;
  // On network storage, if the handle denies writing, so that only it can change those ranges.
  std::unique_ptr<WriteChecksums> unsynced_writes;
  std::uint64_t next_read_offset = 0;  // These two are for DataCache::ReadAhead.
  std::uint64_t read_ahead_offset = 0;
  std::uint32_t pin_count = 0;
  std::uint32_t running_write_count = 0;  // Storage jobs, on network storage only.
  // Received by one write, while others were running whose loss it can be. They fail too.
  std::optional<std::errc> concurrent_write_error;
  bool is_syncing = false;
  bool has_set_id_bit = false;  // When the descriptor was opened; see HasSetIdBit.
};

}  // namespace godwit::files
