# Watches and listings showed names that their user could not reach

**Found by** independent tests (models) of access control and of reports. A watch reported names below a directory that its user could list but
not traverse, a private name that a hard link had taken, and hidden names after access-based enumeration was turned on.

**Cause.** Both checked only an entry's own descriptor, with the settings of the handle's open. A link's event had the descriptor from before its
restriction.

**Fix.** Both enter the directory as the user, apply `GetEntryAccess`, and use the share's current setting. A watch whose filter changes starts
again with an overflow. A restricted link's event reads its descriptor from the storage.

**Cost.** A walk of the cached path for each page that hides entries, and for each answer of a watch that is recursive or hides entries.

**Tests.** `test_watch_reports_nothing_below_a_directory_without_traversal`, `test_listing_hides_the_files_of_a_directory_without_traversal`,
`test_watch_hides_a_private_name_that_a_hard_link_takes`, and the two tests in `test_access_routes.py` that enable the setting.
