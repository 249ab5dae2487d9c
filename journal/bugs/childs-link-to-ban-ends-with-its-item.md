# childs-link-to-ban-ends-with-its-item

Status: open
Rank: 2

A link to a banned parent does not bind an id's next item if a child that HTTP wrote holds it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Remnants` leaves out groups of children, whose value is a list with keys and versions.

## The next step

Let a remnant hold a list of the one child that names the parent, with only its link. `ChildRules` must then see the bare floor. It was not tried, for lack of time.

## The test

`KeptToHideTest.childsLinkToABanOutlastsItsItem`
