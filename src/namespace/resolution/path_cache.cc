#include "namespace/resolution/path_cache.h"

#include "records/directories/version_ids.h"

namespace godwit::files {
namespace {

// For so long after its last use of a directory, a silent node delays that directory's removal.
constexpr Duration kMaxIdleTime = 60s;
constexpr Duration kIdleCheckInterval = 1s;

}  // namespace

PathCache::PathCache(Environment environment, names::NameService& names, NameLookup& lookup,
                     std::size_t capacity)
    : environment_(environment),
      names_(names),
      lookup_(lookup),
      capacity_(capacity),
      idle_timer_(environment.scheduler) {
  names_.SetRecallHandler([this](const records::RecordKey& record, const std::string& key) {
    const auto slot = slots_.find({record, key});
    if (slot != slots_.end()) DiscardEntry(slot->second);
  });
}

PathEntryPointer PathCache::FindEntry(const Tree& tree, const Directory& parent,
                                      std::string_view name) {
  const auto position = slots_.find(MakeKey(parent, name));
  const Duration max_age = tree.options.max_cache_age;
  if (position == slots_.end() || !IsUsable(position->second, name, max_age)) return nullptr;
  MarkUsed(position->second);
  return position->second.entry;
}

Task<Result<PathEntryPointer>> PathCache::LoadEntry(const Tree& tree, const Directory& parent,
                                                    std::string name, bool bypasses_cache) {
  auto& [key, slot] = *slots_.try_emplace(MakeKey(parent, name), environment_.scheduler).first;
  slot.key = &key;
  ++slot.task_count;
  const Duration max_age = tree.options.max_cache_age;
  // What a load that is already running does not cache can be older than this call.
  const std::shared_ptr<Load> earlier_load = slot.latest_load;
  std::optional<Result<PathEntryPointer>> result;
  while (!result && slot.is_loading) {
    const std::shared_ptr<Load> load = slot.latest_load;
    co_await slot.load_completion.Wait();
    if (!bypasses_cache && IsUsable(slot, name, max_age)) {
      result = slot.entry;
    } else if (load != earlier_load && load->name == name && load->result.value().has_value() &&
               (load->bypasses_cache || !bypasses_cache)) {
      result = load->result;
    }
  }
  if (!result) {
    result = co_await RunLoad(slot, tree, parent, std::move(name),
                              {.max_age = max_age, .bypasses_cache = bypasses_cache});
  }
  --slot.task_count;
  ReleaseSlot(slot);
  co_return *std::move(result);
}

Task<Result<PathEntryPointer>> PathCache::RunLoad(Slot& slot, const Tree& tree,
                                                  const Directory& parent, std::string name,
                                                  LookupOptions options) {
  environment_.counters.Increment("files.path_loads");
  const auto load = slot.latest_load = std::make_shared<Load>(name, options.bypasses_cache);
  slot.is_loading = true;
  slot.is_recalled = false;
  options.requests_hold = true;
  auto found = co_await lookup_.LookUpName(tree, parent, name, options);
  load->result = found.map([](LookupResult& lookup) -> PathEntryPointer {
    return lookup.entry ? std::make_shared<PathEntry>(*std::move(lookup.entry)) : nullptr;
  });

  const PathEntryPointer entry = load->result->value_or(nullptr);
  if (entry && IsDirectory(entry->value.metadata) && IsCacheable(entry->value.metadata) &&
      found->is_held && !found->is_ambiguous && !slot.is_recalled) {
    slot.entry = entry;
    slot.stamp = found->stamp;
    slot.requested_name = std::move(name);
    if (!slot.is_linked()) MarkUsed(slot);
  } else {
    DiscardEntry(slot);
  }
  slot.is_loading = false;
  slot.load_completion.NotifyAll();
  while (slots_.size() > capacity_ && !use_order_.IsEmpty())
    DiscardEntry(use_order_.SelectVictim(capacity_));
  co_return *load->result;
}

void PathCache::DiscardVolume(std::uint32_t file_system_id) {
  std::vector<Key> keys;
  for (const auto& [key, slot] : slots_) {
    if (names::IsVolumeOrVersion(key.first.file_system_id, file_system_id)) keys.push_back(key);
  }
  std::ranges::sort(keys);
  for (const Key& key : keys) DiscardEntry(slots_.at(key));
}

PathCache::Key PathCache::MakeKey(const Directory& parent, std::string_view name) {
  return {GetRecordId(parent.GetId(), name).key, FoldName(name)};
}

bool PathCache::IsUsable(const Slot& slot, std::string_view name, Duration max_age) const {
  return slot.entry && (name == slot.entry->name || slot.requested_name != slot.entry->name) &&
         environment_.scheduler.GetTime() - slot.entry->value.read_time < max_age &&
         names_.IsCurrent(slot.key->first, slot.stamp);
}

void PathCache::MarkUsed(Slot& slot) {
  use_order_.MarkUsed(slot, environment_.scheduler.GetTime());
  if (!idle_timer_.IsPending()) idle_timer_.Start(kMaxIdleTime, [this] { DiscardIdleEntries(); });
}

void PathCache::DiscardEntry(Slot& slot) {
  slot.entry = nullptr;
  slot.is_recalled = true;
  slot.LeaveLru();
  ReleaseSlot(slot);
}

void PathCache::ReleaseSlot(Slot& slot) {
  if (slot.entry || slot.task_count > 0) return;
  names_.ReleaseHold({.key = slot.key->first}, slot.key->second);
  slots_.erase(slots_.find(*slot.key));
}

void PathCache::DiscardIdleEntries() {
  const Time limit = environment_.scheduler.GetTime() - kMaxIdleTime;
  while (Slot* slot = use_order_.FindIdleItem(limit)) DiscardEntry(*slot);
  if (!use_order_.IsEmpty())
    idle_timer_.Start(kIdleCheckInterval, [this] { DiscardIdleEntries(); });
}

}  // namespace godwit::files
