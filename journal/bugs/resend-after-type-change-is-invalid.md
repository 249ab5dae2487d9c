# resend-after-type-change-is-invalid

Status: fixed
Rank: 2

After a change of type, the resend of an applied `add` was answered `invalid`, as a different write.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The field went from `long` to `double`. The answer advised a new writer name, under which the add would count twice.

## The cause

A seq's fingerprint hashed the typed value, and the same JSON was now read as another type.

## The fix

From edition 4 `Fingerprint` hashes a form that does not depend on the type: a whole number as a long, and a time as its
milliseconds. A fingerprint that 0.3.0 stored is also matched under the present types and those of the previous configuration.

## The test

`WriterWindowsTest.resendIsKnownAfterAChangeOfType`, also with entries of 0.3.0 and an `expect` that had conflicted.

## The cost

Two texts that spell one time count as the same write under one seq. Staging keeps only one earlier configuration. So a write that
0.3.0 applied to a `double`, `timestamp` or `keyword` field can still be `invalid` when it is resent after that field's change of
type and a further change.
