# bad-sector-never-heals

Status: fixed
Rank: 1

One unreadable sector in a store was never healed: each copy from a peer was abandoned, and the replica flapped every second.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

In 45 s, 33 copies were begun and 33 abandoned, and `status` was healthy between the failures.

## The cause

A read error is no proof of damage, so the store was opened again each second, also while its copy ran. The opening succeeded, and a running replica
wants no repair.

## The fix

A store is not opened while its copy runs. A copy is also due once a store has failed three times without a whole pass of the scrub between, and from
the second time `status` names it until then.

## The test

`BadDiskTest.storeWithAnUnreadableSectorIsReplacedByOneCopy`.

## The cost

A store that would have worked again waits for the attempt to copy it.
