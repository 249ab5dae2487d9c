# wide-bans-spend-takedown-reserve

Status: open
Rank: 1

On a node that is short of heap, bans of parents with many values use up the reserve for takedowns, so their items stay served and other takedowns are `throttled`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

After 15 acknowledged bans of creators with 200 values each, about 6,000 of their 18,000 items were served a minute later. 0.3.0 runs out of heap under that load.

## The cause

Since [copies wait for room](fan-out-ignores-room.md), a ban's copy may draw on the reserve whatever its width, and waits like any other once that is spent.

## The attempt

None was built yet. The next to try: where a ban's whole copy does not fit, mark the item's linked group as owed, which hides it and adds no value.

## The test

`testbed/open-bugs/wide-bans-spend-takedown-reserve`

## The cost

None.
