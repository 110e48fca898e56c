# UUIDs that were stored as bytes equalled no UUID

**Found by** independent tests of filters and keys.

**How it showed.** `id NOT IN (...)` blocked nothing, and `--match-on` found nothing.

**Cause.** Text beside plain bytes meant its letters. Keys also mixed text with bytes, which `--where` refuses.

**Fix.** Such a literal equals both readings, and has no order. Keys and `--where` both match bytes with UUIDs, and refuse them beside text.
A key of only nulls fits any type.

**Test.** `tests/e2e/joins/test_comparisons.py`.

**Cost.** A key of text beside one of bytes is refused.
