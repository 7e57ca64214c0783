# The growth of the cluster log

Each entry keeps an inode, because its name is what makes a paused writer's `link()` fail.

| Source, estimated | Entries per year |
|---|---|
| 30,000 users who change their password every 90 days, and 20% turnover | 140,000 |
| A weekly rolling restart of 24 nodes, at about 10 entries each | 12,000 |
| An application that commits once a second | 32 million |

The first two are negligible beside the files of a 400 TB share, and a reader finds the tail in O(log n)
lookups. The third is not.

| Option | Verdict |
|---|---|
| Delete old names, and check a lower bound after `link()` | The paused writer wins the name first, and a paused reader can see its entry |
| A directory per segment, deleted as a whole | A writer with its descriptor can link between the `unlink()` and the `rmdir()` |
| Rename links of one empty file over the old entries | Saves the inodes but not the names. A rename that is not atomic for other hosts would show a false tail |
| Publish the bound, delete all staged files, then delete the names; a writer stages, checks the bound, and links | No writer wins an old name, provided that a listing has every name that another host created, and that a delayed `link()` of a deleted file fails |

The last would work on such storage. But neither property is required of the storage today, a joiner cannot
test the second, and P1 would depend on both. Every renewal would also have to read the bound, since a missing
name would no longer prove the tail. The log therefore stays unbounded, and the manual gives its growth.
