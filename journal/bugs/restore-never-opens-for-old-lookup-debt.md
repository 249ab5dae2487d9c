# restore-never-opens-for-old-lookup-debt

Status: fixed
Rank: 2

One announced id whose lookup never answered kept a restored cluster closed, if the group held a link that could hide.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore` waited without end, and all queries got 503.

## The cause

The fix of restore-opens-before-owed-link took every debt of such a group for that of a served item.

## The fix

If none of the owing items has its owner's value, none is served, so the cluster opens once the debts have not become fewer for 15 s.

## The test

`RestoreTest.owedLinkOfAnItemThatWasNeverWrittenOnlyKeepsItHidden`

## The cost

The wait reads the owing rows, up to the first that has a value. Such a row still keeps the cluster closed until its lookup answers, or `--open-early` is given.
