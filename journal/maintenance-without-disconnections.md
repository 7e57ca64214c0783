# What a stop may disconnect

Release 0.4.0 treated a restart as SIGTERM: after 10 s of failed attempts at an address, it disconnected all clients
there. Eight different triggers reached that.

## Decision

A signal has a deadline, because the host may be shutting down. A command has none, because it can fail.

| The connection | `node restart` | SIGTERM, `drain --force` |
|---|---|---|
| Could move in a later attempt | Waits, and the command fails after its timeout | After 10 s without progress, only the busy or refused sessions are disconnected. If 3 s more do not suffice, or the cause is the whole address, all are |
| Can never move: a fixed address, the setting, or no `CAP_NET_ADMIN` | Is disconnected once no handle that would end has a lock or denies reading or writing | The same; a forced drain does not wait |

A restart that waited for *every* handle that cannot reconnect was rejected. A file manager keeps directories open for
hours, so no restart would complete with `smb.connection_moves = false`. The command reports such a
disconnection, and [exits with 11](bugs/stop-disconnects-unmovable-clients.md).

SIGTERM turns a waiting restart into a stop, so that `systemctl stop` keeps its limit.

## Cost

A restart can now wait for ever, for example while all other nodes are full. The log names the sessions, and
`godwit session close` or `godwit node drain ID --force` ends the wait.
