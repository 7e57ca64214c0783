# Changing and examining a running cluster

**Problem.** One setting meant editing and restarting every node. The documented fence test passed without the agent,
because a node that loses its network exits cleanly. `/health` said `ok` on a full volume.

## Settings

| Option | Verdict |
|---|---|
| Every key in the persistent data | A node needs its addresses, certificates and cluster directory before it can read that. A key that names a program would turn the administrator's password into root on every host |
| A cached copy for keys that need a restart | A node with an empty disk would start with other values, and have to restart itself |
| Only keys that apply at once; all others by a checked reload or restart (chosen) | Two commands instead of one, and files still have to be copied |

The first version stored a setting and nothing happened: only a change of the revision key is announced to a node's
modules. The commit now rewrites that key, so the value is in force everywhere before it is acknowledged.

systemd cannot cancel a restart: a failing `ExecStop` still stops the unit. So the check that precedes a restart is
in the daemon, and runs the installed program, which after an upgrade is another one.

## The fence test

| Evidence | Why not |
|---|---|
| The agent's exit status | `/bin/true` passes |
| Record the fence, and see the node leave | The eviction that follows stops the node, whatever the agent did |
| Its heartbeats stop | An agent that cuts only the cluster's network passes, and a storage fence need not stop them |
| Its lease counter on the storage stops (chosen) | It cannot tell a powered-off host from a killed daemon |

## Certificates

Sending new keys over the administration protocol would save copying files. But the unit makes `/etc` read-only, and
the authority's key is meant to stay off the nodes. The command instead compares each member's loaded files with
its directory, so no step can begin before the previous one is in force everywhere.

## Health

Volumes are probed when somebody asks, not periodically, so an idle cluster makes no call on its shares. A probe that
blocks is not repeated. It only opens the directory and reads the free space, so a file whose data hangs shows
as a blocked request instead.

## smb.conf

Samba intersects `valid users` with `write list` and subtracts `read list`; a Godwit share takes the highest access of a
user's entries. Evaluating the groups at migration time would be exact on that day, and too wide after the next change
of membership. The command grants the lower access and says so. It parses the file itself, because the new hosts
need not have Samba, and `testparm`'s output has no line numbers.
