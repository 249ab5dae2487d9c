# next-index-table-scores-old-index

Status: fixed
Rank: 3

While queries switched to a rebuilt index, two nodes could score an item differently at one cut, with no `provisional_scores`.

## Who found it

The simulator, in `--scenario removal --nodes 3 --seed 5021`. It was not tried on real processes.

## The cause

A gateway that still searched the old index took the newest table of word statistics that it had read, even one made for the next index. Others had only the old index's.

## The fix

`WordTables` takes the index's own table first. A later index's only stands in, and the reply then says `provisional_scores`.

## The test

`ScoringTest.aLaterIndexsTableChangesNoScoreOfThisOne`. The seed passes.

## The cost

None.
