# hot-toast-row-stays-pending

Status: open
Rank: 3

A row whose changes lack a value, and that changes faster than it can be read again, stays pending until it rests.

## Who found it

It was suspected when the connector was designed, and then reproduced against a real server.

## How it showed

One row with an unchanged TOAST value was updated for 4 s during a snapshot. On 0.3.0 it was pending at 535 of 536 looks with 5 ms between updates,
and at 7,042 of 7,047 with none. These are single runs on a busy machine.

## The cause

Each change is a debt, and a newer debt has replaced it by the time that its row is read. A generated column that the log leaves out does the same at
any time.

## The attempt

[Reading the row before its change is staged](bulk-update-empties-index.md) brought the first figure down to 2 of 608. With no pause between updates
the row has always changed again, and was pending at 11,983 of 13,121 looks.

## What was weighed

Taking the missing value from a later row would serve a mixture that the table never held. An exact fix for TOAST would keep the value that was read
in the reader of the log, and follow the row's later changes from there. It was not built.
