#pragma once

#include <absl/functional/any_invocable.h>

namespace godwit {

// A move-only std::function.
template <typename Signature>
using Function = absl::AnyInvocable<Signature>;

using Callback = Function<void()>;

}  // namespace godwit
