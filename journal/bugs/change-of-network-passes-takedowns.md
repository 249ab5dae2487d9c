# change-of-network-passes-takedowns

Status: fixed
Rank: 2

A creator's move out of a banned network overtook the takedowns that came before it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Up to 61 taken-down videos were served for up to a second.

## The cause

`LogReader` and `Sink` took only a parent with a `hide_when` of its own for one that can pardon.

## The fix

Both ask `Configuration.decidesWhatIsServed`.

## The test

`PostgresItemsTest.parentThatOnlyLeadsToABanFollowsTheItemsToo`.

## The cost

Such a parent's changes wait for the takedowns that are in flight.
