# retried-rollback-undoes-itself

Status: fixed
Rank: 2

A rollback that timed out asked to be sent again, and the second one put the bad configuration back.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The first answer was 504 with `"retry": true`, and the second 200.

## The cause

A rollback is relative to the present configuration, but shared the errors of `PUT /v1/config`, which can be repeated.

## The fix

Once a rollback may have been stored, its only error is 409. That asks for no retry, and names the version to look for.

## The test

`RollbackAnswerTest`. The tester's script expects a 200 in the end, so it has no verdict. A copy that accepts the 409, and still requires
the good configuration to come into force, passes.

## The cost

The caller must look at `config progress` itself. A rollback that is sent again unasked, as after a lost reply, still undoes the first.
