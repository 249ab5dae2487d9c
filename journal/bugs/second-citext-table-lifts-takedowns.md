# second-citext-table-lifts-takedowns

Status: fixed
Rank: 1

Mapping a second table with a `citext` id renamed every item, which lifted takedowns and lost the values of other writers.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`SpamKing` was withdrawn, and `spamking` served without its ban.

## The cause

Ids are put in lower case only where two caseless tables meet, and nothing guarded the change from one spelling to the other.

## The fix

`IdSpelling` remembers the spelling in use. If the tables call for another, the source stops with the reason, until the change is undone or the
operator accepts it with `sources resume`.

## The test

`PostgresCaselessIdTest.secondTableRenamesNoItemUntilTheOperatorAgrees`. The tester's script waits for the new table to be read, so it was run as a
copy that also takes a stop with the reason.

## The cost

The source stops until the operator has decided, even if no id has a capital.

## What was weighed

Keeping the old spelling would let the source go on. But a ban that the new table spells otherwise than the owner's would then miss its item in
silence.
