# scripts/sanitize builds and runs every fuzzer that is listed here.
