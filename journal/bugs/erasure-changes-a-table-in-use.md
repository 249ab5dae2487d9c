# erasure-changes-a-table-in-use

Status: fixed
Rank: 3

After an erasure, two nodes can give a hit different scores at one cut, and neither says `provisional_scores`. The matches are right. It ends with the next table of word statistics.

## Who found it

An independent tester, a model that wrote none of the code, with `faults --workload sight --fault crash-in-move --rate 1000`.

## How it showed

Once among that run's 113 comparisons, the first hit scored 4.199 through one node and 4.421 through another. No other run showed it.

## The cause

 `WordTables.dropUnusedWords` rewrites the two stored tables under their old numbers, without the words that a new count does not find.
A gateway that holds the earlier form takes such a word for common, and one that loads the later form takes it for rare.

## Options

| Option | Trouble |
|---|---|
| A gateway that loads a rewritten table marks its scores provisional | A quiet cluster would mark every reply after its next restart |
| Keep a digest of each dropped word with its count | A digest of a word can be guessed, so it is not erased |
| Every gateway loads the tables again as part of the erasure | Scores still differ while that goes round |
| Erasure raises a number that is read with the cut, as the time is, and a table names the number for which it holds | A reply's `cut` would be the same before and after |

## The fix

`WordErasure` gives a table that loses words an odd *edition*, whose scores are provisional. It has every node read that, makes an empty change, and waits for the cut to pass it. Then it settles the edition from that cut on.
If it is interrupted, scores stay marked until the erasure goes on or the next table comes.

## The test

`ScoringTest.anErasureChangesNoUnmarkedScoreAtOneCut`. Without the mark, two nodes gave 0.0069 and 0.00011 at one cut.
