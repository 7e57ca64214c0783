# A busy session's round postponed the SMB disconnections of a stop

**Found by** a developer (a model), as a regression of the 5 s that a forced drain gives SMB clients.

**Cause.** One loop runs the rounds of moves and disconnects the SMB sessions. The round of a session with a long request doubles up to 16 s. If one began
during those 5 s, the disconnections and the handover of durable handles waited for it, and could miss the stop's 30 s.

**Fix.** During the 5 s, no round starts that can take more than 2 s.

**Cost.** The busy session's next attempt is up to 5 s later.

**Test.** `HandoverTest.BusySessionsRoundDoesNotPostponeTheDisconnectionsOfAStop`.
