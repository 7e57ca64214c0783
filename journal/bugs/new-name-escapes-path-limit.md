# A hard link or a move gave access that the file's directory withheld

**Found by** an independent test of access control (a model): a user who could only traverse a saved directory linked a file out of it, and then read and
overwrote it. So did a user whose handle had no data access, after the directory was closed to him.

**Cause.** A link checked the file's own entries, and a rename only its handle's right to delete. Neither looked at the source's path.

**Fix.** `AuthorizeSource` resolves the source's directory for the current user, and refuses a name that would give that user more than
`GetMaximalAccess` does there. See [the design](../path-access.md). The first version trusted a `Location` that had its parent's permissions,
but `LinkLocator` also fills those without a user.

**Cost.** A walk of the cached path for a rename or link between two directories. No storage call or message.

**Tests.** `test_new_name_adds_no_right_that_a_saved_directory_withholds`, `test_handle_without_data_access_gets_no_file_out_of_a_closed_directory`.
