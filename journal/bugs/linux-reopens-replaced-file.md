# A Linux mount without leases overwrites a replacement

**Found by** an independent test (a model) of saves, with the kernel's client.

**Symptom.** A Linux mount with `nolease` loses its connection, and another client replaces an open file: the old descriptor
overwrites the new one. With leases, only a racing open by another thread allows that.

**Cause.** Linux opens the path again without a reconnection, and that request equals a program's own open. With leases, a second
thread's open can take the refusal that was meant for the replacement; that race has no test.

**Open.** [Two attempts](linux-descriptor-follows-name.md#failed-attempt-no-leases) failed. A third review of the requests found
no field that distinguishes the two opens. [A trace](../linux-lost-handles.md#limits) has both: one process, one path, and equal fields.

To know that a descriptor is old, a node would have to infer it from other requests. These inferences were examined in the source of 6.1 and 6.12, and none holds:

| Inference | Counterexample |
|---|---|
| A program's own open follows a query of its path | `cifs_dentry_needs_reval` omits that for cached attributes, as after a listing. No SMB status maps to `ESTALE`, which would make Linux look the name up and try again |
| An open without such a query is the old descriptor's | After one refusal, `cifs_reopen_file` repeats it at each use of the descriptor, also after another program's query |
| The file has a record of this client's earlier open | The new file lacks it both for the old descriptor and for a program's first open |

So for each history in which the open must fail, there is one with the same requests in which it must succeed. Failing both means that a mount with `nolease` cannot open an existing file for writing after its first disconnection.

**Expected failure.** `test_lost_handle_without_a_lease_writes_to_no_other_file`.
