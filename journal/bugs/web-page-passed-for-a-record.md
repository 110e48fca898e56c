# A proxy's page passed for a record

**Found by** an independent test of jobs under faults of the store.

**How it showed.** A maintenance page with status 200, shown for 1.5 s, failed 3 of 20 queued jobs as damaged.

**Cause.** Only puts, deletes and listings doubted such a page.

**Fix.** A web page without S3's request id is a passing fault of every call.

**Test.** `test_a_web_page_is_no_object`.

**Cost.** A server that gives no request id cannot serve an input that was uploaded as `text/html`.
