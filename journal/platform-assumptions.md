# What membership and the log assume of Linux and the storage

| Assumption | Result |
|---|---|
| The kill timer's SIGKILL always ends the process | **Wrong** for the init process of a PID namespace (pid_namespaces(7)); a test program survived it. Under `storage` fencing a paused node could have written late. The daemon now refuses to be PID 1 |
| `fsync()` on MooseFS makes data and names durable | **Wrong** by default (mfschunkserver.cfg(5), mfsmaster.cfg(5)). The manual now has the two settings |
| A peer's incarnation file is always readable | **Wrong**; see [blocked storage calls](blocked-storage-calls.md#the-counter-file) |
| A free lock proves that no write can follow | Needs `close()` to wait for buffered writes in a killed process too. That is now a listed requirement |
| `execve()` deletes the kill timer, ends the other threads, and releases the OFD lock | Holds: timer_create(2), execve(2), fcntl(2) |
| `link()` can report an error after it succeeded on NFS | Handled as link(2) advises |
| `O_EXCL` is atomic | Holds; on NFS from version 3 (open(2)) |
| `CLOCK_BOOTTIME` includes a suspend | Holds (clock_gettime(2)). Frozen virtual clocks were already excluded |
