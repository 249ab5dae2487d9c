# woken-node-replays-old-config-apply

Status: fixed
Rank: 1

A node that woke from a pause applied an old configuration over newer ones.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. A group that the later file had added was no longer served.

## The cause

The first copy of the PUT waited in the frozen node's socket, named no version, and was planned anew when it was read.

## The fix

A command that waited through its node's pause is dropped, and `freshet` names a revision, as [the rule](../late-requests.md) says. The revision is read before the plan, so an apply does no more than the plan that it showed.

## The test

`LateRequestsTest`.

## The cost

A command takes a few more calls to the control group, and one write there. A program that names no revision can get a 503 after a pause, which it may repeat.
