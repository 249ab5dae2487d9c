# console-failed-cancel-freezes-jobs

Status: fixed
Rank: 3

After a Cancel that failed, the console's Jobs page never refreshed again.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

A finished job was shown as running until the page was reloaded.

## Cause

A button stopped the timer, and only its success started it again.

## Fix

A button leaves the timer alone. Its failure is shown through the next refreshes.

## Test

`MonitoringTest.pageGoesOnAfterAButtonThatFails`.

## Cost

Nothing.
