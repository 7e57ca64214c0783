# ".." in the target of a symbolic link was resolved as text

**Found by** two independent testers (models). `current/../notes`, where `current` is a link, opened another file than the storage
does. `../data/plan` in the root of `data` was refused.

**Cause.** `FollowLink` normalized the target as it does a client's path.

**Fix.** A `..` stays in the path until the names before it are resolved. A target may leave the share along the root's own path, which
has no links. Any other name outside the share is still refused, because it could be a link.

**Tests.** `test_link_resolves_as_on_storage` and `test_link_without_path_inside_share_is_refused` in `tests/integration/test_stale_names.py`.
