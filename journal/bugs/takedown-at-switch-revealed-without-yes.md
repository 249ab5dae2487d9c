# takedown-at-switch-revealed-without-yes

Status: open
Rank: 3

A takedown that is acknowledged just before the switch of a change that removes its `hide_when` is served after the switch, though nobody said yes.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A script searched for the moment: under edits it met it at the 7th trial in both runs, and on an idle cluster once in 68 trials.

## The cause

`Rebuilds` switches once the second index holds the cut. Rows past the cut, and those written before the shard applies the switch, have not been
through the check in `IndexLinks.build`, which ends with the build.

## What was tried

A shard counted as ready only once the check had passed every row that its assembler had heard of, and not just the cut. The case still
showed the bug, at its 9th trial, so the change was dropped. Writes go on from the last answer of an assembler until the shard's log holds the switch,
and a fence taken before the switch would leave the same gap.

Asking for a yes whenever a change loosens a rule, whatever the count, would close the gap. It was considered and not built, since it would refuse the documented way to rename a group.

## The design to follow

No check before the switch can be whole while such writes are taken, so a build without a yes needs one more step:

1. Once the index is ready, install a configuration that is *sealed*.
2. Under it, a shard applies no change that makes the old rules hide an item which the new ones serve, and asks for a resend. That includes
   a parent's copy, a derived result, and a debt. It changes what logged commands do, so it needs a new edition.
3. Take a fence once every shard holds the seal. Switch when the second index has passed it, or give the change up if the check objects.
4. Give the change up if the seal lasts over about 2 s, since it delays takedowns.

Until then, `config rollback` brings the takedown back, because staging keeps it. Stopping the group's writers before the change avoids the race.
