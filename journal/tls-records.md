# TLS records

## Problem

OpenSSL 3.0 took 13% of the nodes' time under `office-peak` and 21% of the generator's, although most
records have about 100 bytes. The samples were in trivial functions such as `BIO_ctrl` and
`SSL_pending`, which suggests cache misses: each of 30,000 connections is used five times per second.
The `SSL` object was also most of a session's memory.

## Our own record layer

OpenSSL runs the handshake and is then freed. `TlsRecordLayer` continues with its traffic secrets.
Kernel TLS divides the work in the same way, but this host's kernel lacks it. Three alternating runs
of `office-peak`, with 24 nodes on 32 cores and before delegations:

| | libssl | Our layer, OpenSSL's cipher |
|---|---|---|
| Nodes' user time per request, us | 57.7, 55.2, 56.5 | 46.2, 44.6, 47.8 |
| Generator's, us | 22.3, 22.5, 23.1 | 17.7, 17.7, 19.0 |
| Open p99, ms | 9.3, 12.7, 10.5 | 3.9, 7.4, 4.4 |
| Nodes' anonymous memory, MiB | 739 | 407 |

The cost is about 250 lines of security-relevant code. They are tested against libssl in both roles
and with all three cipher suites, and have a fuzzer. OpenSSL must protect no record with the traffic
keys, because our first record would repeat its nonce; a check therefore forbids session tickets.
Unlike OpenSSL 3.0, the layer updates its key before AES-GCM's usage limit.

## The cipher

AES-128-GCM in a loop, on a Zen 5 core of a busy host; two runs for OpenSSL and one for the others:

| Library | 60 bytes, ns | 16 KiB, ns |
|---|---|---|
| OpenSSL 3.0 | 412, 539 | 7,667, 5,566 |
| libgcrypt 1.10 | 216 | 3,942 |
| intel-ipsec-mb 1.3 (chosen) | 41 | 1,307 |

intel-ipsec-mb uses the VAES instructions and looks up no parameter by name. It exists only for x86-64,
so OpenSSL remains for other processors and for the other two suites.

Three alternating runs with 24 nodes; the host grew quieter from the first to the third:

| | OpenSSL's cipher | intel-ipsec-mb |
|---|---|---|
| `private-files`, 1,000 requests/s | 483, 619, 702 | 649, 761, 806 |
| `office-peak` with 350,000 offered, 1,000 requests/s | 258, 300, 301 | 273, 329, 336 |
| `bulk-io` writes, MiB/s | 756, 932, 1,013 | 953, 1,151, 1,147 |

The `tls-stream` roofline still uses libssl, and reached 803, 1,196 and 896 MiB/s in these runs.

## Rejected

| Option | Result |
|---|---|
| One OpenSSL context per thread, with the key set for each record, so that it stays in the cache | Nodes' user time 46.8, 43.8 and 45.4 us: within the noise |

## Measured again

With I/O threads, the layer was to go unless a library cost over 15% of the saturated rate of native `office-peak`.
Four alternating pairs with 24 nodes, libssl in the nodes and in the generator, and other programs running:

| | Our layer | libssl |
|---|---|---|
| 1,000 requests/s | 147, 175, 182, 181 | 124, 162, 127, 111 |
| Processor time of nodes and generator per request, us | 127, 109, 105, 120 | 148, 122, 130, 143 |
| Share of the samples in TLS and its cipher | 2.4-2.9% | 12.3-13.4% |

The median cost is 23% by the rate, 15% by the processor time, and 10% by the samples, which omit its effect on the
caches. With libssl in the nodes only, two pairs on a host with 20-40% stolen time lost 0 and 4% of the rate, and took
17 and 8% more of the nodes' time. So the cost is at the threshold, not clearly above it. The layer stays, because the
native rate is already far below its target, and the library's share grows as the rest gets cheaper.

GnuTLS in the nodes had 5.6% of the samples against our 1.9%, in one run. It is the better candidate, but would replace
the handshake and the certificate code as well, and was not built beyond that experiment.
