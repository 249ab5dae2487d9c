# announced-input-serves-old-derivation

Status: fixed
Rank: 2

While an input or link group was pending, the tokens and the parent of its older version were still served and matched.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

It was read, not run: a record whose title was pending still matched the old title's tokens.

## The cause

A record hid the value of an owed group, and nothing that follows from it.

## The fix

A derived or linked group is pending while its input is, unless either has `serve_stale`. The rules count such a cell as changed whenever its input
becomes owed or is paid, since search replicas follow a row by its changed cells. The item is still hidden or shown by the stored value.

## The test

`RecordBuilderTest.whatFollowsFromAnOwedInputIsPendingToo`, `AbsencesTest.dependentsChangeWithAnInputThatIsOwed`

## What it cost

Each staged announcement of an input group indexes its dependents twice more.

## Wrong guesses and failed attempts

Making the dependents really owed would have the resolver derive them again from the old input, and would hide every item with a pending link.
