# One stalled client blocked its user's other uploads

**Found by** an independent test of the [admission of large frames](uploads-reset-connections.md), which had introduced it. No release had it.

**Symptom.** Slow downloads of 40 users held over three quarters of a budget of 64 MiB. A client of another user stopped in the middle of a write. That user's other connections
then got no answer to any write above 128 KiB, or to anything behind it.

**Cause.** While memory is that full, every large frame needs an overdraft, and a user had only one until its frame was complete.

**Fix.** A user's incomplete overdrafts may take a sixteenth of the budget, which is 256 writes of 1 MiB by default.

**Cost.** Stalled clients can hold that much more memory for each user.

**Test.** `IncompleteOverdraftsOfOneUserTakeASixteenthOfTheBudget`.
