# console-healthy-while-hung

Status: fixed
Rank: 2

While its node hung, the console showed "Healthy" for 30 s, and "No hits." under a word that has hits.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

The former page stayed, unmarked, until the request timed out.

## Cause

A page was replaced only when its request ended.

## Fix

Going to a page, or submitting its form, clears it at once. A request that takes 4 s clears it too, and says that the
node does not answer. The form stays whatever happens.

## Test

`MonitoringTest.frozenNodeLeavesNoOldAnswerOnThePage`, in Chromium with the node frozen.

## Cost

Nothing.
