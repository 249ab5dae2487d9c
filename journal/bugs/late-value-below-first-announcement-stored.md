# late-value-below-first-announcement-stored

Status: fixed
Rank: 3

Where an import had overtaken a delete, and a group was announced both before and after it, the deleted item's late value was stored for the new item.

## Who found it

An independent tester, a model that wrote none of the code, by reading. A test of the rules then showed it. It was not tried on real processes.

## The cause

`Inheritance.without` set the floor at the stored version, and not at the old item's announcement. The group stayed owed, so only `serve_stale` served the value.

## The fix

The floor is the version that the old item had reached.

## The test

`InheritanceTest.valueBelowADebtEndsAlsoIfItsGroupIsAnnouncedAgain`

## The cost

None.
