godwit_add_library(base
  SOURCES check.cc status.cc
  DEPENDS absl::any_invocable Boost::headers fmt::fmt tl::expected)
