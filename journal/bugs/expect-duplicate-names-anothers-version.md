# expect-duplicate-names-anothers-version

Status: fixed
Rank: 2

A resent `expect` was answered with another writer's version, so the next `expect` overwrote that writer unseen.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

Three acknowledged increments gave 2.

## The cause

A duplicate was answered with the group's present version, without its value.

## The fix

A resent `expect` or `patch` gets the version only while the stored value is the one that it wrote. Otherwise it gets a reason in its place.
A resend that meets a new item gets no version.

## The test

`ResendsTest`.

## The cost

A client must read the group if a `duplicate` has no version.

## What did not work

Simply leaving the version out failed the simulator, whose checker takes a duplicate without a version for proof of a delete, and one
with a version for a floor. The reason now names the present version in words, and the checker reads it there, so it lost no evidence.
