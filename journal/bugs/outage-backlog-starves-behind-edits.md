# outage-backlog-starves-behind-edits

Status: open
Rank: 3

After a deriver has answered 500 to everything for a while, the debts of that time are paid slowly as long as ordinary edits go on.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Of 5,000 debts, 1,480 were not asked about in 40 s. 0.3.0 pays all in 5 s.

## The cause

By the tester's reading: the fix of [bad-ids-hold-up-lookups](bad-ids-hold-up-lookups.md) halves every refused batch down to single ids, and marks them for good. They then share no batch, and get one request in 16 while any first try waits.

## The attempt

None: it was found too late to change and test the scheduling. Left to try: mark an id only if the server took some other request meanwhile.

## The test

`testbed/open-bugs/outage-backlog-starves-behind-edits`. It does not show the bug reliably: four later runs, one on the tester's build, paid all debts in 7 to 9 s, with the scheduling unchanged. Why is not known.

## The cost

None.
