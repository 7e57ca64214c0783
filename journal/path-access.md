# One access check for every route to a file

## Problem

In 0.4.0, an open applied the limits of a file's ancestors, but links, renames, streams, listings, watches and reconnections each checked only
the file's own entries. And the traverse bypass relied on a hidden bit to tell chosen entries from those of a mode, which every copy lost.

## The rule

Only a grant or a move, by somebody entitled to it, enlarges anybody's access. The path walk reduces the ancestors to a `PathLimit`, and
`GetMaximalAccess` combines that with the file's entries and label. A route that starts from a handle gets the limit from
`PathResolver::EnterDirectory`. A user's own link or move adds nothing to that user's access.

## Telling a mode's entries from chosen ones

A file of mode 0660 relies on its directories. Its derived DACL is copied by backup programs and editors, inherited, and extended by a denial.

| Option | Verdict |
|---|---|
| Check traversal on new shares again | Leaves existing shares open, and breaks trees from NTFS |
| A hidden bit | No client keeps it without backup intent, and 0.4.0 has stored copies without it |
| Show the entries intersected with all ancestors | Exact, but every POSIX file's descriptor would differ from Samba's, and a query would need the path |
| An extra entry as a marker | Shows in every dialog, and stored copies lack it |
| **The owner's derived entry** | It has the rights to change the entries and the owner, but not `delete`. It survives any copy. Chosen |

A protected DACL is somebody's choice even with such an entry. NTFS trees give groups the same rights, so the entry counts only in a DACL that has a Unix SID or `CREATOR OWNER` without `delete`.
A chosen, unprotected DACL that happens to match needs traversal, so a wrong answer can only refuse. An unprivileged daemon derives full control for Everyone, which serves the same purpose there.

A saved directory's limit has no such form, so backup intent carries its bit in the descriptor's reserved byte.

## What stays

Giving a POSIX directory chosen entries makes it one that can be bypassed, as on Windows, so a file below it with wider stored entries becomes
reachable. `--recursive` or the traverse check closes the tree.

## The sweep

`test_access_sweep.py` builds a random POSIX tree, and applies grants, changes of owners and labels, added denials, backup copies, links,
moves and saves. After each, it opens every file as every user, through two shares. Six of its first eight seeds fail on 0.4.0.
