# Storage and kernels for tests

## Problem

Every test and figure came from one kernel's file system, where nothing is slow, cached per host or
failing. The first release lost data on CephFS, and was 40 times slower there.

## Slow and faulty storage

| Option | Result |
|---|---|
| libfuse 3.14's low-level API | Rejected. With `FUSE_CAP_PARALLEL_DIROPS` wanted, its INIT reply had the flags 0x40409029, without bit 18. The kernel then sends one lookup per directory at a time, so all paths would queue at the share's root |
| A thread that sleeps for each call | Needs a thread per concurrent call. Not built |
| `<linux/fuse.h>`, with replies from a timer thread | Chosen. A request and a reply are byte strings, so delaying, blocking and failing them needs no code per operation. Its processor time per call was not measured |

The inode table stores file handles, because a million cached inodes and 120,000 open files exceed the
descriptor limit. An inode keeps a descriptor only from its unlink until the kernel forgets it.

## CephFS

Ceph is installed from Debian, not unpacked, so its programs need no environment. It starts in 8 s.

- Turning off the admin sockets, to avoid their path limit, made `ceph tell` hang: the socket's thread
  also executes those commands.
- A write through an evicted `ceph-fuse` blocked for minutes instead of failing. A test checks the
  session list instead.
- A share's directory must not have group 0, which no client gets.

## The kernel's clients

One emulated guest with four processors, running Ceph, the nodes and the test, was reported to hang at
times while it boots. Its mounts would also share one kernel and one NFS client ID. So each host is a
guest with one processor, and the test and Ceph run outside. A test takes 18-45 s, and a fence can be a
real power-off. No boot hung in the first runs, which were few.

## Polling

A call to the slow storage woke a reader, a timer thread twice, and its caller. At 88,000 calls/s that was most of the
server's time, and half of the nodes' storage threads'. With `--poll`, four threads read without blocking and send their own
replies. A read of one byte, alone on a busy host, then took a median of 564 instead of 607 us, and never under 538.
The headline runs that compared the two had 1% and 8% of their time stolen, and show nothing. Tests do not poll,
since they share their cores. The polling threads [now share their replies](wake-ups.md#what-was-changed).
