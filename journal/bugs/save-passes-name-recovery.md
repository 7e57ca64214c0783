# The recovery of a name removed a later save

**Found by** an independent tester (a model) who checked histories against the promises. A confirmed save disappeared, or replaced the content of the document's backup.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Over 5 s of storage errors after an interrupted rename or a lost deletion | Requests then passed, but the recovery continued | They fail with each further attempt of the recovery | `NoSavePrecedesARenamesFailingRecovery`, `NoSavePrecedesADeletionsRestoration` |
| An open waits for a node that has failed between the link and the unlink of a rename | After its grant it waited only for deletions | It also waits for the renames of its path | `OpenThatIsGrantedAtARenamersDeathFollowsTheRecovery` |

**Cost.** A node that cannot list the intents, or read that of a rename, fails every request by path, since it cannot know which names they concern.
