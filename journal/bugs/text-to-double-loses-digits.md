# text-to-double-loses-digits

Status: fixed
Rank: 2

A change of type from `keyword` or `text` to `double` changed numbers in silence.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`9007199254740993` was served as 9007199254740992.0, and `1e-400` as 0.0.

## The cause

Only a `long` was compared with its result.

## The fix

A value fits a double only if that is the same number, or prints as it. Text with digits below a microsecond does not fit a timestamp. Only the check
is stricter, so values that 0.3.0 has converted are served as before, and its log entries are judged as they were.

## The test

Three rows of `ConversionsTest.aValueThatWouldLoseSomethingIsNamed`

## What it cost

A cluster that holds such a value must rewrite it before its next second index.
