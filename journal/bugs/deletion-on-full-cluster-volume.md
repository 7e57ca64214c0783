# A crash undid a deletion that was acknowledged on a full volume

**Found by** the developer (a model) of the intents.

**Cause.** A deletion whose intent found no space was acknowledged anyway, since only deletions free a volume.

**Fix.** It reports `UNEXPECTED_IO_ERROR`, as after any other failure of its intent, and stays pending. So its last close still frees the space.
The deletion of a file that has no other handle, by path or on close, needs no intent and succeeds.

**Failed attempt.** At first `godwit put` failed too, since its temporary file is delete-pending. That file now does without an intent; see
`test_put_needs_no_space_on_cluster_volume`.

**Rejected.** The log's reserve is replenished only at a view, so deletions would use up what failovers need.

**Cost.** On a full volume, the first deletion by disposition reports an error although it removes the file.

**Tests.** `test_deletion_without_intent_is_not_acknowledged` and `test_deletions_free_space_on_full_cluster_volume` in
`tests/integration/test_durable_deletions.py`. They replace an expected failure that required an acknowledgement.
