# outdated-yes-is-sent-again

Status: fixed
Rank: 2

The client sent an outdated yes again with a new revision, so a held `resume` lifted a later takedown.

## Who found it, and how it showed

A tester of the fixes for [late requests](../late-requests.md), a model that wrote none of them, with a proxy that held the request while the command waited.

## The cause

`FreshetClient.command` took "nothing was done" for leave to try again, however long ago the operator had decided.

## The fix

It tries again only after a refusal within a second, or for a job's report. The node recognises a resend of the last command, so that needs no new revision.

## The test

`CommandTest` and `LateRequestsTest.aCommandIsNotOutdatedByItsOwnFirstCopy`.

## The cost

A slow command that another has passed fails, and must be given again.
