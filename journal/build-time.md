# Build time

A user may have two cores, and `scripts/quickstart` compiles over 230 files. The sample is every twelfth
of the server's and the CLI's files, 20 in all. Times are CPU seconds of three alternating runs on a busy
host, so only their ratios matter.

| Variant | Runs |
|---|---|
| No precompiled header | 110, 102, 100 |
| One precompiled header of third-party code | 65, 68, 63 |
| Also `extern template` for `fmt::detail::vformat_to` | 51, 55, 52 |

`-ftime-trace` found the second: spdlog calls that template directly, so each file that logs compiled
fmt's whole formatter. A wrong guess was that libfmt's exported instantiation would do. GCC built it and
mangles the name differently from Clang, so the link failed; the project now instantiates it once.

Unity builds were not tried. They would require names in anonymous namespaces to be unique per library,
and the defective daemon of tests/fault replaces single object files of a library.

The precompiled header can hide a missing `#include`. A build without a preset does not use it.
