# Carried nested columns got another row's values

**Found by** independent tests of the core's answers, of commits and of the input connectors.

**How it showed.** A carried fixed-size list of fixed-size lists, such as a 4 x 2 matrix, came back with another row's
values or bytes from the heap, with exit code 0. Larger shapes crashed the process. A sound Parquet file was called
damaged if a carried struct or list held the null type, or if a read of a struct ended at the end of a page.

**Causes.**

- Arrow's `Take` miscounts the offset of a sliced fixed-size list that holds another. Blocks and filtered reads are slices.
- Arrow's `Cast` between equal nested types gives a child of the null type the length of the outermost array.
- The Parquet reader gave a struct's flat leaves no page past the last wanted row, while Arrow's last batch could ask
  every leaf for more.

**Fix.** `base/arrow_kernels` is the one way to `Take` and `Cast` for arrays that may be nested. It first moves every
offset down to the leaves, which copies only bitmaps and list offsets, and it gives `Cast` one level at a time. The
leaves of a field with several now all get the pages that they ask for.

**Test.** `tests/e2e/inputs/test_carried_types.py` draws nested types, and carries them through filters, blocks, scratch and an
index. Nearly every case fails without the fix.

**Cost.** None that could be measured. 200 queries on 2 million rows, with a filter and a carried struct of a list, took
1.38, 2.11 and 2.06 s against 1.47, 2.20 and 2.01 s before, on four cores of a busy machine.
