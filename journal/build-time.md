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

## Unity builds

With 840 files, all programs and tests took 120 CPU-minutes, and `-ftime-trace` put 60 to 80% of a file's time in the front end, mostly
in the project's own headers. CMake's unity build, with its default of 8 files per object, takes about 50. The fear had been that names in anonymous
namespaces must then be unique per library; 65 had to be renamed. The files that tests/fault replaces keep their own objects.
The price is that an edit of one file compiles up to eight.

The precompiled header and the unity build can hide a missing `#include`. The `lint` preset uses neither.

## Lint time

clang-tidy 19 took about 105 CPU-minutes for 396 files, the largest part of `scripts/test`. The first
guesses were one expensive check, aliased checks, and the static analyzer on GoogleTest's macros. All
were wrong: `--enable-check-profile` shows no check above 10%, and the analyzer is not enabled. Every
check matches the whole syntax tree, with the standard library, Boost and protobuf, and the findings
there are discarded afterwards. Version 22, which Debian 12 has in `bookworm-security`, does not traverse
system headers. These are user CPU seconds of single runs on a busy host:

| File | 19 | 19 with one check | 22 |
|---|---|---|---|
| `delegation_policy.cc` | 12.0 | 2.1 | 4.9 |
| `claim_ages_test.cc` | 12.5 | 2.7 | 4.8 |
| `diagnostic_commands.cc` | 16.9 | 3.9 | 6.6 |
| `tree_commands.cc` | 17.1 | 3.5 | 6.5 |

The whole tree takes 35 CPU-minutes, mostly in the parser, because version 22 cannot read Clang 19's
precompiled header. Both versions report the same 12 violations that were inserted into a header, a
template, a test body and a generic lambda that a standard algorithm calls. Version 22 adds 19 checks to
the enabled groups. Three are off: they reject constant seeds, `std::string` constants, and `{}` for an
enumeration of the SMB protocol that has no zero.
