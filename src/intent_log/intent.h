#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "base/ids.h"
#include "base/time.h"
#include "godwit/proto/intent_log.pb.h"

namespace godwit::intent_log {

namespace wire = proto::intent_log;

// These values are stored.
enum class IntentKind : std::uint8_t { kDeletion, kRename, kRemovedName };

// A log has at most one intent per kind and key: that with the highest version.
struct IntentId {
  IntentKind kind{};
  std::string key;
  Version version;

  friend auto operator<=>(const IntentId&, const IntentId&) = default;
};

struct Intent {
  IntentId id;
  std::string payload;
  // If set, it ends by itself this long after its writer's death is known.
  std::optional<Duration> retention;

  friend bool operator==(const Intent&, const Intent&) = default;
};

void Encode(const IntentId& id, wire::IntentId& message);
void Encode(const Intent& intent, wire::Intent& message);
IntentId Decode(const wire::IntentId& message);
Intent Decode(const wire::Intent& message);

// Has the intent with the highest version for each kind and key. A tombstone is kept as an intent
// without a payload.
class IntentTable {
 public:
  void Insert(Intent intent);
  // Removes the intent that a tombstone `id` ends, and returns whether there was one.
  bool RemoveThrough(const IntentId& id);
  // Returns the intent with the kind and key of `id`, of any version, or null.
  const Intent* Find(const IntentId& id) const;
  // Returns true if that intent has at least the version of `id`.
  bool Covers(const IntentId& id) const {
    const Intent* intent = Find(id);
    return intent != nullptr && intent->id.version >= id.version;
  }

  bool IsEmpty() const { return intents_.empty(); }
  auto begin() const { return intents_.begin(); }
  auto end() const { return intents_.end(); }

 private:
  struct KeyOrder {
    using is_transparent = void;

    static auto GetKey(const IntentId& id) { return std::tie(id.kind, id.key); }
    static auto GetKey(const Intent& intent) { return GetKey(intent.id); }
    bool operator()(const auto& left, const auto& right) const {
      return GetKey(left) < GetKey(right);
    }
  };

  std::set<Intent, KeyOrder> intents_;
};

// What one log contains.
struct LogContent {
  void ApplyBatch(const wire::Batch& batch);
  wire::Batch EncodeSnapshot() const;

  IntentTable intents;
  IntentTable tombstones;
};

}  // namespace godwit::intent_log
