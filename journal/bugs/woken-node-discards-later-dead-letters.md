# woken-node-discards-later-dead-letters

Status: fixed
Rank: 1

A woken node's copy of `discard --all` removed a later letter, which was a takedown.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The request named no letters, so it took whichever were there when it was read.

## The fix

A command that waited through its node's pause is dropped, and `freshet` names a revision, as [the rule](../late-requests.md) says. A pass also spares each letter that is dated after its sender looked, which covers a pause in the middle of the pass.

## The test

`LateRequestsTest`, and `DeadLetterTest.aLateDiscardSparesTheLettersThatCameAfterIt`.

## The cost

A command takes a few more calls to the control group, and one write there. A program that names no revision can get a 503 after a pause, which it may repeat.
