# linked-version-grows-for-ever

Status: fixed
Rank: 2

After a field was filled or corrected, a linked group's version gained a part with every change of the parent.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

It had 302 parts after 300 changes.

## The cause

A version that was not above the one shown had a 1 appended, each time. Derived versions grew likewise.

## The fix

`JoinedVersions` takes the start of the version shown, one part longer than the link's, and puts the parent's version or the model after it.
A version that has grown becomes short at its next change.

## The test

`LinkRulesTest.aVersionRisesAndEndsInTheParentsWithoutGrowing`.

## The cost

A new edition of the rules.
