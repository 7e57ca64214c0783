# The event loop and the TLS connection

## Problem

Lock traffic must reach half of a bare TCP echo with TLS on, in 64 KiB per session over all layers,
and 1,250 clients that reconnect at once must not stall the others. The plan was to use Boost.Asio.

## Options

One single-threaded echo server per option, 64-byte messages over loopback, OpenSSL 3.0. The host
was compiling at the same time, so the times are indicative; the call counts and sizes are exact.

| | `asio::ssl::stream` (Boost 1.81) | epoll, OpenSSL through our own BIO |
|---|---|---|
| Resident memory per idle connection, 1,250 connections, two runs | 69 and 85 KiB | 14.9 and 14.1 KiB |
| System calls per request, one connection (`strace -c`) | 4: two `epoll_wait`, `recv`, `send` | 3: one of each |
| Requests/s with 50 connections, three alternating runs | 72,500; 82,400; 62,500 | 85,400; 85,800; 86,200 |
| One client's p99 and maximum over 3 s in which 1,250 others connect | 0.91 and 17.1 ms | 0.38 and 3.3 ms |
| Time for those 1,250 handshakes | 0.54 s | 0.43 s |

Without TLS, our connection did 127,500 to 132,700 requests/s in the same runs. With it, 70% of the
server's time is in the kernel, 20% in OpenSSL, 7% in libc and 3% in our code.

## Decision

Direct epoll. Asio's TLS stream alone exceeds the memory target. A third option, Asio's reactor
under our TLS layer, was not built: an idle connection can do without a receive buffer only by
waiting for readiness, and the flush phase and the timers would still be ours, so Asio would have
replaced little more than the calls to `epoll_ctl` and `epoll_pwait2`.

Handshakes are paced on the loop, not moved to threads: an iteration runs one step, and more only
up to half of its time.

## Wrong guesses

- **That OpenSSL's default key exchange is X25519.** The first version took 3.1 ms of processor time
  per handshake, and 1,250 did not finish in 3 s. The profile showed generic big-number code: the
  host's `openssl.cnf` listed P-384 first. With X25519 first, a handshake takes 0.37 ms. The client
  chooses the key share, so a client that offers P-384 still costs the server the larger figure.
- **That FIFO order is harmless.** It started every handshake before it finished any, and an
  unfinished one holds its buffers: 600 connections left 47 KiB each resident. A handshake's second
  step now precedes new handshakes. This and the change above were measured together.

## Peer connections

TCP doubles its retransmission delay throughout a partition, so a surviving connection can stay
silent long after the partition heals. Peer connections have a user timeout of 2 s and are then
replaced, which costs nothing because the transport retransmits. After a 20 s partition (nftables,
3 nodes), the node was a member again 1.1 s after the heal.

Each pair of nodes shares one connection per transport, so a partition that drops packets in one
direction silences both.
