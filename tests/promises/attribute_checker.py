"""Rules and mutations for attribute_load.py, in the form of continuity_checker.py."""

import move_checker
from attribute_load import MAX_CACHE_AGE
from continuity_checker import change_each

ARCHIVE_ATTRIBUTE = 0x20


def check_attributes(operations, files, faults, report):
    """Each answer has the file's first creation time, and shows every confirmed write."""
    answers = [each for each in operations if hasattr(each, "creation_time")]
    writes = [each for each in operations if (each.kind, each.status) == ("write", "SUCCESS")]
    clear_time = max((each.sent for each in operations if each.kind == "clear_archive"), default=0)
    for each in answers:
        report.counts[f"attributes of a {each.kind} checked"] += 1
        earlier = [write for write in writes if write.answered < each.sent]
        if each.creation_time != answers[0].creation_time:
            return report.add_violation("creation_time_changed", answers[0], each)
        if any(each.size < write.offset + write.length for write in earlier):
            return report.add_violation("write_missing_from_size", each, *earlier)
        if not each.attributes & ARCHIVE_ATTRIBUTE and any(
                write.sent > clear_time for write in earlier):
            return report.add_violation("archive_attribute_missing", each, *earlier)


def check_direct_changes(operations, files, faults, report):
    """An open for data shows a direct change at once, and a stat within 6 times the cache age."""
    for each in operations:
        if not hasattr(each, "changed") or each.status in (None, "RETRY"):
            continue
        if not each.access and each.sent < each.changed + 6 * MAX_CACHE_AGE:
            report.counts["stats that may miss a direct change, and do"] += (
                getattr(each, "size", None) == 1)
            continue
        report.counts[f"{'opens' if each.access else 'stats'} after a direct change checked"] += 1
        if each.is_private and each.status != "ACCESS_DENIED":
            report.add_violation("direct_permissions_ignored", each)
        elif not each.is_private and getattr(each, "size", None) != 2:
            report.add_violation("direct_change_not_visible", each)


def change_closes(**changes):
    return change_each(lambda each: each.kind == "close" and hasattr(each, "size"), **changes)


CHECKS_BY_ROLE = dict(
    move_checker.CHECKS_BY_ROLE, coauthor=check_attributes, restorer=check_direct_changes)
MUTATIONS = [each for each in move_checker.MUTATIONS if each[1] == "remover"] + [
    ("creation_time_changed", "coauthor", change_closes(creation_time=0)),
    ("write_missing_from_size", "coauthor", change_closes(size=1)),
    ("archive_attribute_missing", "coauthor", change_closes(attributes=0)),
    ("direct_permissions_ignored", "restorer",
     change_each(lambda each: hasattr(each, "changed"), status="SUCCESS")),
    ("direct_change_not_visible", "restorer",
     change_each(lambda each: hasattr(each, "changed"), size=1)),
]
