# A Linux program's mapped page outlived its lease

**Found by** an independent tester (a model) of saves, with the kernel's client.

**Symptom.** A program had mapped a file under a lease without write caching. The lease was lost, and another client saved. The mapping kept the old data, and a store of one byte
wrote the whole old page over the save.

**Cause.** Linux discards mapped pages only at a break. The open that replaces a lost handle got no caching, so no break ever followed.

**Fix.** If that open gets no caching, the node sends a break at once, and another at the next change by another client (`FileLease::WatchChanges`). The client is thus where one
break would have left it without the failure.

**Rejected.** Granting read caching beside the first break. The kernel processes a break in the background, and could keep its old pages if the grant arrives meanwhile.

**Limit.** After a break to no caching, Linux keeps no mapping coherent, with or without a failure.

**Cost.** Up to two notifications for each replaced handle. Until the second, a silent node delays that file's writers, as with read caching.

**Tests.** `test_replacement_without_caching_gets_breaks_for_its_mapped_pages`, and `test_mapped_page_of_a_lost_lease_replaces_no_save` in tests/kernel. All cases failed before.
