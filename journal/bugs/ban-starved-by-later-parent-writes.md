# ban-starved-by-later-parent-writes

Status: fixed
Rank: 1

A ban did not reach a large creator's items for as long as the creator's row went on changing.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `busy-parent-starves-ban`.

## How it showed

With four writes a second, 89,200 of 150,000 items were still served after 40 s.

## The cause

Each newer value began again at the first item.

## The fix

The items are walked in laps, and each round carries the newest value on from the place reached. A change has spread once a lap that began
after it has ended. The limit of 256 now counts parents and not changes, so a busy parent leaves room for others.

## The test

`LinkedGroupsTest.aChangeReachesEveryItemThoughItsParentGoesOnChanging`.

## The cost

A change that comes during a lap reaches every item within one lap's time, but its token takes up to two.
