# Three checks of names had been loosened

**Found by** an independent reviewer (a model) of the changes to tests.

| Check | Had accepted | Now requires |
|---|---|---|
| The simulator's statuses | `DELETE_PENDING` for any write, close or logoff | That a rename has begun to replace the file of that handle, or of one of that session |
| `test_refresh_reaches_every_node` | Any listing without the new name | The exact outdated listing |
| `test_open_file_keeps_its_directory_from_being_renamed` | Any outcome of the rename | That it waits while the node is unfenced, and then succeeds |
