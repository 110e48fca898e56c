# A first night of empty lists settled their type

**Found by** an independent test of the connectors.

**How it showed.** After a night whose lists were all empty, each night with lists of numbers was refused.

**Cause.** Arrow gives such items the null type, for which text stands in. Only a whole column's stand-in could be replaced.

**Fix.** The column is marked `nearjoin.untypedItems` until a job has typed items. That job's commit copies the other
partitions' files in its type. It first reads that column, and is refused if another writer has put text there. Tables that
earlier versions began have no mark, and keep their lists of text.

**Tests.** `test_lists_get_their_type_from_the_first_night_with_items` and `test_only_lists_without_items_are_retyped`.

**Cost.** That one commit copies the earlier partitions.
