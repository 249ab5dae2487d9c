# second-change-unmarks-old-weights

Status: open
Rank: 3

A second change of configuration unmarks a thawed node's old weights.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank 3. Scores at one cut (R2). A case that 24a60f78 misses.

**Trigger.** Freeze a follower. Change a weight, and 2 s later add a group. Thaw the follower, which has a search waiting.

**Expected.** The same scores at one cut, or `provisional_scores`. **Got.** It answers at the new cut by the old weight, without that mark. The replies seen did say `lagging`. `CONTROL=1` leaves the second change out.

**Cause.** `SearchReplicas.isReplaced` asks `present.changesRanking()`, which compares only the last two configurations. `RankingChanges.note` does the same when it skips a version.

**A fix to try.** Remember the last version that changed the ranking, and mark requests below it.

**Runs.** A race: 3 of 5 rounds, in 2 of 2 runs. Without the second change, 0 of 4 rounds.
