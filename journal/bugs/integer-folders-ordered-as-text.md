# Two guesses that came with fixes

**Found by** an independent test of those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Beside a base folder `p=unknown`, `--where` took 9 for more than the queries' 10 | Their integers became text unchecked | That is refused if it changes an order | `test_folders_whose_spellings_and_values_disagree_are_refused` |
| A DuckDB relation with two columns `id` was joined on the first | The query that marks its end renamed the second | The pieces get the relation's names back | `test_a_relation_with_two_columns_of_one_name_is_refused` |

**Cost.** None.
