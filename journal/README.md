# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes its own time, so its paths and
figures can be old; [the developers' pages](../docs/internals/README.md) describe the present. Add a line here with each new entry.

[`bugs/`](bugs) has one file per defect, named for its symptom. Search it with `grep -ril WORD journal/bugs`.

## Membership, failure detection and fencing

- [One log for views and transactions](cluster-log.md)
- [The growth of the cluster log](cluster-log-growth.md)
- [Whom to evict, and when](failure-detection.md)
- [Suspecting a silent node within 300 ms](fast-suspicion.md)
- [Leases, proof of death and fencing on network storage](leases-and-fencing.md)
- [Confirming the lease on a virtual machine](lease-confirmation.md)
- [What no failover can promise](limits-of-failover.md)
- [A slow node is not a failed node](overload.md)
- [Who goes first on a busy node](request-scheduling.md)
- [A member that is slow, but not silent](degraded-nodes.md)
- [The control loop waited for a starved record thread](priority-inversion.md)
- [Load and the node's lease](load-and-the-node-lease.md)
- [Faults and commands at a node's limits](limits-under-faults.md)
- [The serving clock](serving-clock.md)
- [Moving public addresses](public-addresses.md)

## Lock records and their recovery

- [Recover from claims, not from the highest sequence number](claims-instead-of-record-copies.md)
- [Records that fail one at a time](bucket-takeover.md)
- [Takeover at a suspicion](takeover-at-suspicion.md)
- [Who selects the data masters in a recovery](recovery-selection.md)
- [Rebuilding less in a recovery](retained-keys.md)
- [Records that claims imply](implied-records.md)
- [What the survivors notice of a failure](failover-latency.md)
- [A silent node at peak](silent-node-at-peak.md)
- [Waiters that arrive at the end of a recovery](late-waiters.md)
- [The cost and order of a lock queue](lock-queue.md)
- [Delegations](delegations.md)
- [When a record migrates](migration-policy.md)
- [A refusal waits until its cause is a claim](refusals-need-a-lasting-cause.md)
- [The largest peer message](peer-message-size.md)

## Names, deletions and renames

- [Names in memory](directory-records.md)
- [Proving that a name is absent](case-insensitive-lookup.md)
- [Entry locks and a dead node's changes](entry-locks.md)
- [Directories in use](directories-in-use.md)
- [One transaction for every change of a name](name-transaction.md)
- [One intent log per node](intent-log.md)
- [Replacing a file that is open](replacing-open-files.md)
- [Handles that own no descriptor](open-files-and-paths.md)
- [Change notification](change-notification.md)

## File data and storage

- [File data on close-to-open storage](close-to-open-storage.md)
- [Validation in groups, shared descriptors and the data cache](validation-and-data-cache.md)
- [The order of overlapping writes](write-order.md)
- [A request's commit point](commit-points.md)
- [Writes that the storage loses, and reports once](lost-writes.md)
- [Blocked storage calls](blocked-storage-calls.md)
- [The storage thread pool](storage-thread-pool.md)
- [The storage calls of changes](storage-calls-of-changes.md)
- [The headline's storage calls, by cause](headline-storage-calls.md)
- [A hot file on slow storage](hot-files.md)
- [Overlapping the calls of a save](overlapped-calls.md)
- [The requests of CephFS's metadata server](cephfs-metadata-requests.md)
- [Tying a share to its volume](share-volumes.md)
- [Stored formats](stored-formats.md)
- [One version for the whole cluster](cluster-version.md)
- [What the code assumes of Linux, its libraries and the storage](platform-assumptions.md)

## Sessions and clients

- [Resuming a session without losing or repeating a request](session-resume.md)
- [Moving sessions without losing a grant](session-handover.md)
- [Moving SMB connections](connection-moves.md)
- [Ending a session that moves](ends-across-moves.md)
- [What a stop may disconnect](maintenance-without-disconnections.md)
- [Sweeps of moves and reconnections](sweeps-of-moves.md)
- [Balancing clients under one name](balancing.md)
- [A paused client is not a vanished one](paused-clients.md)
- [Slow requests and memory limits](request-limits.md)
- [IDs that clients keep](client-ids.md)
- [The C++ client and the godwit command](client-and-cli.md)
- [Client interfaces, bulk transfers and memory](client-interfaces.md)

## SMB

- [The SMB front end](smb-front-end.md)
- [NTLMv2 without GSSAPI](smb-authentication.md)
- [File leases](file-leases.md)
- [Directory leases](directory-leases.md)
- [Durable handles](durable-handles.md)
- [A disconnected handle stays in its record](disconnected-handles.md)
- [The way back of a crashed node's clients](reconnection-storm.md)
- [Validating a guard](guard-validation.md)
- [Linux's lost handles](linux-lost-handles.md)
- [Defects of Linux's client that a server can avoid](linux-client-defects.md)
- [Named streams](named-streams.md)
- [Multichannel](multichannel.md)

## Identities and permissions

- [Checking Windows ACLs in user space](access-check.md)
- [One access check for every route to a file](path-access.md)
- [Home directories](home-directories.md)
- [Traverse bypass, hidden entries and privileges](windows-permissions.md)
- [The permissions of a save that removes the document's name first](save-permissions.md)
- [Authenticating descriptors in `user.NTACL`](signed-descriptors.md)
- [Allocating IDs, and the cost of identity changes](identity-allocation.md)
- [Password verifiers](password-verifiers.md)
- [Active Directory](active-directory.md)
- [The audit log](audit-log.md)
- [The audit of writes, and blocked names](write-audit.md)
- [The recycle bin](recycle-bin.md)
- [Quotas of directories](quotas.md)
- [Previous versions under any name, and scheduled snapshots](previous-versions.md)

## Administration

- [Where persistent data lives on a node](persistent-store.md)
- [Administrator queries and monitoring](administrator-queries.md)
- [Changing and examining a running cluster](operation.md)
- [Packaging](packaging.md)

## Processor time and memory

- [The request path](request-path.md)
- [What the file service costs a request](file-request-cost.md)
- [Runtime costs](runtime-costs.md)
- [The event loop and the TLS connection](network-runtime.md)
- [I/O threads](io-threads.md)
- [Figures of 0.2.0 and 0.3.0](figures-of-0.2-and-0.3.md)
- [Where the time goes](where-the-time-goes.md)
- [Processor time per request](processor-time.md)
- [Cache and TLB misses of the record thread](cache-misses.md)
- [Peer messages per request](peer-messages.md)
- [The record thread and its wake-ups](wake-ups.md)
- [TLS records](tls-records.md)
- [mimalloc in place of our own allocators](allocator.md)
- [Memory under file churn](memory-under-churn.md)
- [What grows faster than the work](scale.md)

## Measuring

- [The baseline](baseline.md)
- [Checking every answer of a benchmark](benchmark-checker.md)
- [Measuring what desktops get](measuring-over-smb.md)
- [Measuring the office at its full rate](measuring-the-full-load.md)
- [Asserting the cost of each operation](operation-budgets.md)
- [Separate hosts on a network file system](separate-hosts.md)
- [The full size on separate machines](full-size-on-separate-machines.md)
- [Faults at the full size](faults-at-full-size.md)
- [Figures of the first release](first-release-figures.md)
- [Figures of earlier builds](earlier-figures.md)
- [What the fixes of 0.5.0 cost the office](cost-of-fixes.md)

## Testing

- [Checking names, sizes and times](checking-names.md)
- [The sweep of interleavings in the simulator](interleaving-sweep.md)
- [Storage and kernels for tests](test-storage.md)
- [Intermittent test failures](intermittent-tests.md)
- [Build time](build-time.md)

## Reviews and findings

- [Design review](design-review.md)
- [Using the product with bad input and unusual shapes](new-user-review.md)
- [Robustness findings](robustness-findings.md)
- [What the simulator found](simulator-findings.md)
- [Seeds from 270109000, on 149ac918](simulator-seeds-after-ordered-writes.md)
- [Seeds from 560000000, after the orphan guards](simulator-seeds-after-orphan-guards.md)
- [What the fault tests found](fault-test-findings.md)
- [Fault runs of releases 0.1.0 and 0.2.0](fault-runs-0.2.md)
- [An independent check of the promises, before release 0.2](independent-check-0.2.md)
- [Faults that the random tests missed, and the checks that now find them](checks-against-the-release.md)
- [Review of the checks, before release 0.3](review-of-checks-0.3.md)
- [Second review of the checks, before release 0.3](second-review-of-checks-0.3.md)
- [Third review of the checks, before release 0.3](third-review-of-checks-0.3.md)
- [Fourth review of the checks, before release 0.3](fourth-review-of-checks-0.3.md)
- [The testers' reproductions](reproductions-0.3.md)
- [The independent check after the redesign of writes, deletions, saves and handles](independent-check-0.4.md)
- [The independent check of the speed work](independent-check-of-speed-work.md)
- [Checks that excuse only what the manual allows](strict-checks.md)
- [The release check of 0.4.0](release-check-0.4.md)
- [Review of the changed tests, before release 0.5](review-of-changed-tests-0.5.md)
- [Promises that had become weaker in 0.4.0](weakened-promises.md)
- [The independent check before release 0.5](independent-check-0.5.md)
