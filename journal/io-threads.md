# I/O threads

## Problem

One thread received, decrypted, parsed and executed every request of a node, and further threads shared only the
sending. With 800 SMB clients on one node with 8 cores, `private-files` reached 31,000 requests/s while 5 cores
idled. Four clients that copied large files got 1,100-1,400 MiB/s, against 2,900-3,800 from Samba, which has a
process per client.

## Options

A wake-up of a thread on an idle core takes about as long as a whole small request, so a design is judged by its
thread switches at low load as much as by its rate at saturation.

| Option | Verdict |
|---|---|
| Threads that always own the sockets | Two more wake-ups per request, which a single client pays in full |
| The thread that has decoded a request takes a lock and executes it | No wake-up at low load, but the records move between the cores' caches at high load, and the watchdog and the loop monitor follow one thread |
| Move single connections between loops | Every connection needs a protocol for its timers, queues and messages in flight |
| Move whole loops between threads | Chosen. An `EventLoop` never depended on its thread, and an epoll descriptor can be watched by another loop |
| A record loop per group of buckets | Not built. Sessions, handles and paths span buckets, so it changes the core's invariants |
