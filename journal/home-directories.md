# Home directories

## Problem

A firm of 30,000 users needed a directory and an ACL for each, made by a script, and no user could connect
to a share with its own name.

## Options

| Option | Result |
|---|---|
| A share record per user | Every first logon is a persistent transaction, after which every session is authorized again |
| A share root per user | A descriptor for each, and on network storage a check of each every second. Snapshots are found below a root |
| One root, and a path prefix in the tree's options | Chosen. Every client path passes one function, which removes ".." before it adds the prefix |

The options were compared by reading the code; none was timed.

## Creation

The tree connect creates the directory through the ordinary create, with a descriptor, in a copy of the tree
that has backup intent. So users need no right to the share's root, and cannot take each other's names. A node
that dies in between leaves an empty directory of root, which the next connect completes. Another account's
directory is refused, because a name can be reused.

## What the first version missed

- The audit log and `who` showed `homes/plan` for every user's `plan`. They now show `homes/alice/plan`, also
  through the share `alice`. `who` could not even locate a private file, because it looked as root without backup intent.
- On storage without extended attributes, such as NFSv3, the create with a descriptor failed with `NOT_SUPPORTED`.
  The directory now has the mark that limits its descendants. For that mark the storage code already falls back to
  the mode, and it also hides a public file that is moved into the directory.

Among 30,000 directories on local storage, a user's first connect took 3 ms, and a later one 1 ms. The first of all
took 44 ms. These are single measurements on a busy host.
