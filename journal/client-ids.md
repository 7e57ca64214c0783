# IDs that clients keep

## The problem

FileIds, TreeIds and native handle IDs started at 1 in each session, and an AsyncId was the MessageId.
After a node's crash, the Linux client sent LOCK and QUERY_INFO with its old FileIds and its new
SessionId. They named other files, so two clients held one lock, and appends went to wrong offsets. Our
own clients had hidden the fault, because they track the session of each handle.

## Options

| Option | Result |
|---|---|
| (Node, incarnation, counter) | Rejected. It needs more than 64 bits, and invites code that routes by the node, although handles move |
| Ranges from the cluster log | Rejected. A logon would wait for the log, and a restored cluster directory would issue them again |
| A random ID per handle | Rejected. It costs a call to the generator per open, and the IDs lose the order of the opens |
| A counter per session from a random 62-bit start | Chosen. It moves with the session, and needs no coordination |

An old native ID names a live handle with a probability of the session's handle count over 2^62. A FileId
also has that ID XOR the random session ID, so both must collide. A TreeId has only 32 bits, so an old
one names a tree in about one of 4 billion uses per tree. Listing cursors name a position in the
directory that the request itself names, and resume tokens already had 128 random bits.

## The previous session

Because an ID does not name its node, `PreviousSessionId` goes to all members, and the SMB session ID
is now the session's ID everywhere. That costs two messages per member and reconnection. The logon waits
for all answers, but at most 2 s, and not for evicted nodes: their handles end with their death.
