# childs-link-to-ban-ends-with-its-item

Status: fixed
Rank: 2

A link to a banned parent does not bind an id's next item if a child that HTTP wrote holds it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Remnants` leaves out groups of children, whose value is a list with keys and versions.

## The fix

The remnant of such a group is a list of the one child that names the parent, with only its link (`LinkingChildren`). A line of the next item that says nothing of that child or that link takes the child over, as a `patch` does with a field.

## The test

`KeptToHideTest.childsLinkToABanOutlastsItsItem`, which was expected to fail before, and `statedChildrenOfEitherItemLiftTheInheritedBan`. `StaysHiddenTest` has this way to hide too.

## The cost

That child's key outlasts an erasure, as a block's does.
