# woken-node-lifts-later-takedowns

Status: fixed
Rank: 2

A woken node's `sources resume` answered a later question.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. A table of takedowns was truncated twice, and the second truncation was approved by nobody.

## The cause

The request named no question.

## The fix

A command that waited through its node's pause is dropped, and `freshet` names a revision, as [the rule](../late-requests.md) says. A source's revision includes its question and its gaps.

## The test

`LateRequestsTest`.

## The cost

A command takes a few more calls to the control group, and one write there. A program that names no revision can get a 503 after a pause, which it may repeat.
