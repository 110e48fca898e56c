# The status page answered a write with 400 or 404, by when its body came

**Found by** running the project's own tests in a loop. No release had it.

**How it showed.** `test_the_page_is_read_only_and_status_says_where_it_is` got 400 in one whole run beside other load.

**Cause.** The listener answers once it has the headers. The library then looked for the body, which is there only if it came in the same read.

**Fix.** Any method but `GET` and `HEAD` gets 404 before a body is looked for.

**Test.** `test_a_write_gets_the_same_answer_before_its_body_has_come`, which failed every time before.

**Cost.** None.
