# respelled-parent-loses-standing-ban

Status: fixed
Rank: 2

If the parents' id column became a `citext`, links were spelled in lower case with no question asked, which lifted each ban that had outlasted its row.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The item of the banned and deleted `Mallory` was served under `mallory`.

## The cause

`IdSpelling` guarded only the ids of items.

## The fix

It also records the spelling of each linked group whose bans outlast their rows. A change stops the source until it is undone or accepted.

## The test

`PostgresCaselessIdTest.parentsWhoseBansOutlastThemAreNotRenamedUntilTheOperatorAgrees`.

## The cost

The source stops even if no such ban stands.
