# add-across-type-change-is-dropped

Status: fixed
Rank: 2

An `add` that was on its way during a change from `double` to `long` was answered `applied` and added nothing.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

7.5 was added, and the sum was still 10.

## The cause

The amounts were converted, which leaves out what does not fit, and only the sum was checked.

## The fix

Whatever a slow sender sent must fit before it is added or compared. Otherwise it is `invalid`. It is a rule of the new edition, so logs of 0.3.0
replay as they did.

## The test

`RetypedWritesTest.aSlowSendersAmountThatNoLongerFitsIsRefused`

## What it cost

Nothing.
