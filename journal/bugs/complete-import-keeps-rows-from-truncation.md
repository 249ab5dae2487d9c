# complete-import-keeps-rows-from-truncation

Status: open
Rank: 3

After a complete import of equal rows, a truncation withdraws none of them.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank: 3 (marked, and it asks for a yes; a regression of f84d2de1). Nearest kind: 4.

- **Promise.** DZ7.
- **Trigger.** Real PostgreSQL and Debezium. A fenced complete import has exactly the stored rows, with no gap. Then `TRUNCATE`. The control has no import.
- **Expected and got.** No item. The row that was not changed since is served, and the source is paused with a question.
- **Runs.** 2 of 2; 0 of 1 in the control; 0 of 1 on 0.5.0.
- **Cause (read).** `UnorderedRows` corrects equal rows too, so they become another writer's.
- **Elsewhere (not run).** A later snapshot's sweep; and such values are untraced for a compacted topic's sweep, which now closes searches.
- **A fix to try.** Only mark an equal row as seen.
