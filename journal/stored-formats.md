# Stored formats

Every release must open what an earlier one stored. Log files and batches had a version, but every test
wrote its own input, so a renumbered field or a changed checksum would have passed. `replica.sqlite`
had no version.

| Option | Result |
|---|---|
| Expected bytes for each message, in unit tests | Misses file names, the identity keys, password verifiers and the replica's checksum |
| A real cluster's files, opened by real nodes (chosen) | A 7 kB archive, and 3 s for two tests |

An unknown replica is rebuilt, with a warning, instead of stopping the node. It is only a cache, and a
refusal would make a downgrade need manual work. The test requires that the sample's replica is accepted,
because a rebuild would otherwise hide an incompatible change.

The extended attribute got no version. An unknown one could only be ignored or fail the open, and
Protocol Buffers already ignore unknown fields. A test reads fixed bytes.

Two attempts at the sample did not start. Without `incarnations/`, the nodes could not judge the last
view's members. With it, `storage` fencing did not help either: a node refuses to replace its own ID's
process on another host without proof of death. The test creates the `.dead` files, as an administrator
would after restoring the directory on new hosts.
