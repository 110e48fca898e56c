# An Iceberg catalog named metadata that was not yet synced

**Found by** an independent test of the fixes to the Python package, by reading.

**How it showed.** `metadata.json` was synced only after the catalog pointed to it. A power loss in between could leave the table unreadable.

**Cause.** PyIceberg's catalogs without a server write the file and point to it in one call.

**Fix.** Python wraps that catalog object's writer, which then also syncs the caller's own commits.

**Test.** `test_the_metadata_is_synced_before_the_catalog_names_it`.

**Cost.** One more sync of the file and its folders.
