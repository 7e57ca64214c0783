# Linux 6.1 stored ciphertext after a failover

**Found by** an independent test of clients and connectors.

**Symptom.** A shell appended to a log while its node crashed or its Kerberos ticket expired. Each call succeeded, but one line was random bytes.

**Cause.** Under write caching the client encrypts a write-only descriptor's data in place, and sends that buffer again.

**Fix.** The client of such a handle is told of no write caching. See [the client's defects](../linux-client-defects.md).

**Cost.** One round trip for each `write` through a write-only descriptor, before Linux 6.10 and with Kerberos. Its throughput was not measured.

**Tests.** `test_encrypted_write_only_handle_excludes_write_caching`.
