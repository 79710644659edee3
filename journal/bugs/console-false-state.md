# The consoles showed a false state

Found by an independent model that tested release 1.2.0 in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A paused or blocked upgrade was green in the grid | A tile's color was its redundancy, and `find_problem` ignored both | Both are problems, and a redundant array with a problem has the warning color |
| The grid stayed green for 120 s beside a suspended command | That is the query's timeout | It is marked as outdated after 10 s, and the query continues |
| A total outage drew a rising line | Adjacent samples were joined whatever their times | Samples more than 2.5 s apart leave a gap |
| A command's error stayed into the next upgrade | Only the next command removed it | A later revision of the upgrade removes it |

**Cost.** A fleet whose query takes over 10 s is marked as outdated during each one.

**Tests.** `test_grid_marks_a_paused_upgrade_and_an_unanswered_query`, `test_chart_has_a_gap_where_samples_are_missing` and
`test_console_refuses_a_rollback_confirmed_for_other_firmware` fail without the fixes. The blocked upgrade has no test.
