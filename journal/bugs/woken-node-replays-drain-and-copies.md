# woken-node-replays-drain-and-copies

Status: fixed
Rank: 2

A woken node repeated `copies`, `drain` and `config cancel` after they had been reversed.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. The cluster kept two copies where three had been set last.

## The cause

The requests named no version, and `AdminClient` made each change on the newest map, also after a pause between two of its own attempts.

## The fix

A command that waited through its node's pause is dropped, and `freshet` names a revision, as [the rule](../late-requests.md) says. `AdminClient` gives up an edit in which its node has paused.

## The test

`LateRequestsTest` and `PausedEditTest`.

## The cost

A command takes a few more calls to the control group, and one write there. A program that names no revision can get a 503 after a pause, which it may repeat.
